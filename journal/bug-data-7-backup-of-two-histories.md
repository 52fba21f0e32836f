# data-7: a backup mixed two histories

**How it showed.** A log was put back from a copy, and ran past the position of its last backup. The next backup added to the same folder, and its restore gave balances that had never existed.

**Cause.** `Backup` compared only the cluster's ID and the last position.

**Fix.** `HistoryCheck` compares the folder's releases, its last snapshot, and its batches after that with the log's, and the backup is refused if any differ.
A restore also checks that the segments it joins agree on the snapshots that they share, since 0.2.0 may have written the folder.

If the log has been trimmed past the folder's end, only the releases, the positions of their deploys, and that positions have not gone back can be checked. A log that ran on in the same history looks the same otherwise,
and must be accepted. The run then begins a new chain from a base, so each restore is still of one history, but an old position gives what the old run saw.
The same holds for the old run's last batches, if the log has kept no input and its next snapshot is not at the end of one.

**Test.** `OneHistoryTest` and `BackupHistoryTest`.

**Cost.** A restore reads its deltas once more.
