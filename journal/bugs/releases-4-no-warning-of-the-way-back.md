# The way back was refused with no warning

**Found by** an independent test of a service through many releases: `releases-4`, and its notes on the manual.

**How it showed.** A release called a new method after a wait. Once one run waited there, the old code could not come back, and the deploy had not said `This cannot be undone`.
Other lines were untrue. A field that a migration had taken was called lost, and so was a renamed one. A move was announced long after it had done its work. After a rollback, the advice to renumber a move would have applied it twice.

**Cause.** The review tried the way back only for stored classes.

**Fix.** It also tries the linker, as if a run waited at each new wait, and the checks of moves' numbers, hash codes and searches. The other lines are corrected. The generated calls that look for misplaced keys are not tried backwards.

**Test.** `ReversibilityTest`.

**Cost.** A deploy that edits `run()` lowers the waits once more, and once for each wait if the way back fails. That was not timed.
