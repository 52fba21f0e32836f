# One failed read skipped the comparison of last records

An independent test of the log, `pledges`, found it by reading [the fix for filled holes](log-a-filled-hole.md).

**How it showed.** In the simulator; we did not stage it on real nodes. Another record had taken the place of a stream's last, and one read of it failed. A cold start then served.
A worker whose store could not be used went on to empty it, though that was the last copy. And after five failures a serving leader never looked again.

**Cause.** `StreamEndsCheck.run` counted a failed read and returned. That suited the leader, which calls it each second, but the other two call it once.

**Fix.** `run` now fails until every record is compared. So a store is kept, and a leader goes on trying. Only a cold start does without, after five failures.
A stream that cannot be read goes last, so that it hides no other. The read now waits longer on a slow link, as those of a restore do.

**Test.** `WitnessTest.aFailedReadDoesNotLet...`, `aLeaderServesWithoutAnUnreadableRecord...` and `itsStoreIsKeptWhile...`. No test has the slow link.

**Cost.** A cold start can wait for five failed reads. A leader logs each failure, for as long as the record is unreadable and not trimmed. No format changes.
