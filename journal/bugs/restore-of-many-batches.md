# A backup with many batches after its last snapshot could not be restored

**How it showed.** By reading, and then in a test. A restore named all the batches that it leaves to be replayed in one record of the control log, and Kafka takes 1 to 4 MB.
Some tens of thousands of batches are too many. A long `snapshotMillis` gives that, and so do snapshots that have stalled, which is when a backup is wanted most.

Beside it, a restore refused any log whose control stream had a record. So it could not be run again after a kill between its two records, nor follow a worker that had claimed an empty log and then met an objection.

**Cause.** One record was the simplest way to make a restore all or nothing.

**Fix.** A restore claims a generation like any leader, and then logs its code, its batches in as many records as they need, and last its snapshot. Until that is there, workers wait and say why.
A log without a snapshot has never served, so a restore takes it, and the batches of an earlier attempt are dropped.
0.2.0 does not drop them, so on [the way back to it](../../docs/recovery.md#a-replay-that-differs) such a log is refused, and the restore needs a new one.

**Test.** `LongRestoreTest`, `BackupHistoryTest` for the way back, and `WitnessTest` for the worker.

**Cost.** A few more round trips in each restore.
