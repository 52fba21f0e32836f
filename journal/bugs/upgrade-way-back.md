# The way back from an upgrade ended in a log that 0.2.0 could not read

**How it showed.** 0.2.0 was killed after a batch in which a request met values-1. 0.2.1 replayed it with little memory, cut a snapshot within it, and stopped at the difference.
Its message said to back up, restore, and start the old version. 0.2.0 then stopped with `an unknown kind of ControlEntry`, so neither version could serve without giving up acknowledged requests.

**Cause.** Every restore wrote a `Timeline`, to [skip positions](operations-8-feed-across-a-restore.md). 0.2.0 has no such record.

**Fix.** A restore writes none if 0.2.0 ran all of the backup, all of it is wanted, and it ends in a snapshot within a batch. No cluster served at that moment, so the restore gives up no position, unless that replay went on to succeed.
Even then the cluster's name changes, and only a bare mark of the feed goes unnoticed.

Without such a snapshot the way back needs no restore, since a leader logs its timeline only with its first new batch. That was tried with 0.2.0 itself, on `baton dev` and on a cluster with three log nodes, and so was a backup that 0.2.0 began and 0.2.1 continued.
The way through a restore was tried on `baton dev`.

**Test.** `BackupHistoryTest.anUnfinishedReplayOfWhatTheLastReleaseRanIsRestoredWithoutATimeline`.
