# operator-7: a restore named a mark past new requests

**Found by** an independent test of the operator's tools, `operator-7`.

**How it showed.** A worker waited on the empty log, and answered two calls before `baton restore` printed its mark. The feed from that mark lacked both.

**Cause.** The command read the log's end again after the restore had let the workers go.

**Fix.** `BackupRestorer` computes the mark from the snapshot, batches and timeline that it wrote. The command reads nothing afterwards.

**Test.** `BackupHistoryTest.aRestoreNamesTheMarkOfWhatItWrote` compares that with the log's own mark. Only the script stages the race.

**Cost.** None.
