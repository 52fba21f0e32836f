# Workers refused the right log when it came back

An independent test of [the fix for seen losses](lognode-3-4-a-seen-loss-was-forgotten.md) found it: `losses-1`. That fix caused it, and 0.3.0 passes.

**How it showed.** The log nodes started on old copies under three workers. The leader saw the loss and objected, and the other two waited. The operator brought the right folders back, as the manual says.
The two then said `The log has lost acknowledged records`, and objected in the right log. Nothing was missing, and nothing was served.

**Cause.** Both had claimed the lead in the old copies. The right log lacks those claims, and a running process takes the lack of any record that it knew for a loss.

**Fix.** A process that has accepted the log stops when it finds an objection for a loss, as a serving leader already did. Started again, it waits without appending anything, and notes no loss until it has accepted a log.

We considered letting it wait, and ignoring losses while an objection stands. But it could read the right log's empty objections a moment before it missed its claim. It would also have held a state that it read from the wrong copy.

**Test.** `WitnessTest.aWorkerThatHasUsedTheLogStopsAtAnObjectionAndServesOnceTheRightLogIsBack`.

**Cost.** After a loss each worker must be started again. No format changes.

**A second pass.** A worker that had claimed in the wrong copy and still ran objected in the right log until its `store` was deleted. So did a witness whose objection the wrong copy never took.
A loss in the control stream or the objections is now judged at the next start by [the note of what was acknowledged](../350-workers-witness-every-reply.md). If the log has that, the worker withdraws by itself.
A loss in another stream also ends if the worker's own last record there is back. The tests are `WitnessTest.itServesTheRightLogThough...`.

**What is left.** The right log is still refused if the wrong one took no objection, and the loss was first seen in a stream whose last record another worker wrote.
