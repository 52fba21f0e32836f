# A backup refused its folder after the log had dropped an unacknowledged record

An independent test of the log found it: `lognode-8`.

**How it showed.** Two leaders of the control stream died in turn, a backup ran, and the log lost power. Nothing acknowledged was missing, but the next backup wanted a new folder.

**Cause.** The backup held [a record that was readable, but of an earlier epoch than its leader's](log-read-but-never-acknowledged.md). A deposed leader's copy outranked it after the blackout.

**Fix.** As in Raft, such a record is trusted only after an append in the present epoch. A backup asks the stream's leader where the earlier epochs end, and appends a leader probe if nothing follows (`Log.secureEnd`).
It does not in a log that it refuses. To leave that record out instead would not do, since after any plain restart of the log it is an acknowledged one.

A worker that had read the record still stops once, but [serves at its next start](losses-1-right-log-was-refused.md).

**Test.** `LostDiskTest.anEndOfAnEarlierEpochIsSecuredByAnAppend`, on real nodes.

**Cost.** Three small requests for each run, and one record after an election that no worker's append has followed. No format changes.

**What is left.** A backup that cannot append goes on without the probe, and can be refused as before. [The same rule for workers](log-read-but-never-acknowledged.md#an-attempt-to-trust-a-read-only-after-an-append) was tried, and not kept.
