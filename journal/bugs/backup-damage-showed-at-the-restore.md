# Damage to a backup showed only at its restore

**Found by** an independent reading of the manual, which admitted it.

**How it showed.** A backup to a bucket, or with `--follow`, went on printing positions although an earlier file had wrong contents. A running follower did not even miss a file that a lifecycle rule had removed. The restore then refused all of the backup.

**Cause.** Those backups compared only sizes, and a follower did so only at its start and after a failure.

**Fix.** A single backup reads every file first, in a bucket as in a folder. A follower cannot wait for that, so `BackupScrubber` works beside its runs. Every 20 s it compares all sizes and reads the new files.
It reads the others again at 100 KB a second on average, and at least weekly. What it finds is checked against a fresh listing, since a merge or a rival may have dropped the file, and then ends the follower.
Entity tags would save the reads, but they are kept beside an object, and do not change when its bytes rot.

A restore that takes over an hour can still lose a merged file to a follower's sweep. It then fails, and succeeds once the follower is stopped.

**Test.** `BackupFollowerTest.damageEndsItWhetherItCameBeforeItsStartOrAfter`.

**Cost.** Each single backup to a bucket, and each start of a follower, downloads all of the backup. A follower downloads each new file once more, and up to 8.6 GB a day, or a seventh of a larger backup. That is arithmetic, and was not timed.
