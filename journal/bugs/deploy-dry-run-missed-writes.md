# A dry run missed acknowledged writes

**Found by** reading, on [page 237](../237-second-attempts-on-the-async-scheduler.md).

**How it showed.** In a simulation, one worker heard late of what another had acknowledged. Its dry run passed a deploy that would strand that data.

**Cause.** It waited for a snapshot of only what its own worker knew to be committed.

**Fix.** It first sends an inspection through a batch (`ReadBarrier`). That reply follows every earlier manifest.

An independent test of this fix, `placement-1`, showed that it made an idle cluster wait for a snapshot of the inspection itself. That position is now left out if it is the last. The script still shows the wait, so that stays a known issue: a dry run cannot ask the leader for a snapshot.

**Test.** `BehaviourTest.aDryRunSeesWhatAnotherWorkerHasJustAcknowledged`.

**Cost.** One inspection, and the wait for the next snapshot. No format changes.
