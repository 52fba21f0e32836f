# A worker on an empty disk served an old log before its witness had started

Independent tests of the log found it: `lognode-6`, and `check-2` of the recording check.

**How it showed.** The log's disks came back seconds old, and a worker on an empty disk started 15 s before one that had kept its disk. It served without some 400 acknowledged requests.

**Cause.** A cold start waited 2 s for the other workers, whatever its own disk knew.

**Fix.** While members of the last roster are missing and none has come with its disk, a new process [waits for `coldStartMillis`](../350-workers-witness-every-reply.md#who-waits-after-an-outage-of-all-workers), and says for whom. It reads the objections afterwards.

**Test.** `WitnessTest.aWorkerOnAnEmptyDiskGivesTheWitnessTimeToObject` and `theLossOfEveryWorkersDiskNeedsNoOperator`.
Other tests replace a lone worker by an empty one only to reach their own subject, in `WitnessTest`, `BasesTest`, `DroppedTailTest` and `LeadersLimitTest`. They set that wait to zero, and keep their bounds.

**Cost.** 30 s of silence if every worker that starts is empty or new, and some former member stays away. Workers that all return under their names do not wait. No format changes.

**What is left.** The old log is served if the witness takes longer, or if a member's disk went back with the log's and starts first. Until the witness starts, no running node can tell.
