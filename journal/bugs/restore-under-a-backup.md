# A restore failed if a backup deleted a file under it

**Found by** a reading of the manual's limits (N75).

**How it showed.** A restore checked the backup, a single backup then replaced its last file, and the restore ended with that file's name.

**Cause.** A restore goes by the listing that it read first, and nothing tells a backup of it.

**Fix.** If a restore fails and the listing has changed, it begins anew, as an operator would. An interrupted restore leaves a log that may be filled again. A lock was rejected, since a restore may have no right to write to the bucket.

**Tests.** `BackupHistoryTest.aRestoreBeginsAnewIfABackupDeletesAFileUnderIt`, which was an expected failure.

**Cost.** A restore that takes hours beside `--follow` may still lose a file at each of its five tries, and then ends with the error.
