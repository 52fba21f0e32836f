# data-7: a backup mixed two histories

**How it showed.** A log was put back from a copy, and ran past the position of its last backup. The next backup added to the same folder, and its restore gave balances that had never existed.

**Cause.** `Backup` compared only the cluster's ID and the last position.

**Fix.** `HistoryCheck` compares the folder's releases, its last snapshot, and its batches after that with the log's, and the backup is refused if any differ.
A restore also checks that the segments it joins agree on the snapshots that they share, since 0.2.0 may have written the folder.

At first a log that was trimmed past the folder's end had nothing left to compare. It now keeps a `Timeline`: each leader logs a random ID with its first batch, and every snapshot repeats the last 256.
A log that is put back can go on only under a new leader, so two histories have the same ID at a position only if they agree up to it. Each backup stores the timeline, and the next compares the ID at the folder's last position.
If that ID is forgotten and the snapshots are trimmed too, the backup is refused. Positions that 0.2.0 ran have no ID, so a folder and a log that parted under 0.2.0 are compared only as before.

**Test.** `OneHistoryTest` and `BackupHistoryTest`.

**Cost.** A restore reads its deltas once more. The timeline takes about 20 bytes for each generation with each snapshot, and 0.2.0 cannot read it.
