# scheduler-8: a long wake that looks up keys made from its ID never commits

**How it showed.** A wake of 300,000 turns that found or made 20 entities named after `Request.id()` was still pending after 70 s on an idle cluster.
One that chose among existing entities by that ID did not commit in 100 batches.

**Cause.** The ID of a wake or an answer is its position, which no rehearsal knows. So the rehearsal claimed other keys than the real run needed, and that run missed at
its first look-up. Only a constructor could assume that a key was absent.

**Fix.** Overdue requests are rehearsed at positions that lie ahead: twice as far as the batches are expected to get meanwhile. If one has read its position, its worker asks in its header that the
present batch end there, and puts the result first in the next. The result is then checked and used like any other. If the batches have passed that position, the next try aims over twice as far.
The ID is unchanged, so old logs replay, and the contract has always allowed gaps.

Before, such a request ran again on the engine's thread, however long it was. So did a long call that sends an effect, whose ID has the position. Now only a stale one of at most `maxRepeatedTurns` does, like any other.

A first fix let that run assume that the keys which it looked up were absent. That helped only with new keys, and is gone.

**Test.** `LongRequestsTest` and `SequencerTest`.

**Cost.** One more batch for such a request, a gap in the positions, and a field each in `SubBatchHeader` and `RehearsalResult`.
A replay does not know which positions were skipped, so after a large gap it may wait for a snapshot before it serves.
