# lognode-7: a backup erased the only copy of acknowledged requests

**Found by** an independent test of the log nodes, `lognode-7`.

**How it showed.** The workers died while a long request held its position, and a backup saved ten requests that had been acknowledged above it. Old copies of the log's disks were put back, and the cluster moved on. The next backup succeeded, and deleted the file with those ten.

**Cause.** Only the settled part of a folder was compared with the log. The file of unsettled batches was dropped as soon as the log had reached its end.

**Fix.** `UnsettledCheck` judges that file first.

| verdict | evidence | the run |
| --- | --- | --- |
| the log has the batches | Their leader has settled more since; or the log lists them; or a snapshot at the file's end has the same sum of digests | drops the file |
| it has lost one | It lists those positions without the batch; or that sum differs; or its timeline shows that another leader gave the positions out again | is refused |
| unknown | Another leader closed the gaps, and all else has been trimmed | keeps the file for good, and goes on |

A restore uses a kept file only for a position that no settled one can give. Refusing whenever there is no proof would refuse the next nightly backup of any cluster that had crashed and recovered. The IDs of epochs alone cannot tell, since closing the gaps begins a new one in a whole log too.

**Test.** `BackupHistoryTest.aLogThatLacksWhatWasSavedAboveAGapIsRefused`, and the three after it.

**Cost.** One more read of that file, which may stay. A whole log is refused in one case: its leader filled a later gap but not the first, gave out no new position, and died, and the log keeps no input. No format changes.
