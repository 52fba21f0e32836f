# A stream that had gone back passed once other records had filled it

It was [left open](lognode-3-4-a-seen-loss-was-forgotten.md) by the fix of `lognode-3`, which an independent test of the log had found.

**How it showed.** In the simulator. A stream of state lost its last record, and another took that offset before a new leader looked. The cluster served from its disks, and could never be restored.
Also, a leader that found a stream too short, and could not object, [refused the right folders](losses-1-right-log-was-refused.md) afterwards.

**Cause.** `StreamEndsCheck` compared only lengths. For the same reason, its note of a loss could not tell the right log from one that had been filled.

**Fix.** Each reference in the control stream has a checksum. A new leader now reads the last record that it needs of each stream, and compares that. A difference is a loss like any other.
The note of a loss names that record, so the right log ends the refusal. If five of these reads fail, a cold start serves without them and [goes on trying](log-one-failed-read-skipped-the-comparison.md), since a slow link must not keep workers from serving what their disks hold.

**Test.** `WitnessTest.norOverOneThatOtherRecordsHaveFilledUp` and `itServesTheRightLogAfterALossOfStateToWhichItCouldNotObject`.

**Cost.** Up to ten more reads for each generation. A cold start waits for them, and a failover does not. We did not time that. No format changes.

**What is left.** A hole is missed if a later snapshot was committed before any leader looked, or if it is in a part of several records. To find every hole, each leader would have to read all that a restore reads.
The right folders are still refused if a running worker saw the loss of another's record, and its objection was never taken.
