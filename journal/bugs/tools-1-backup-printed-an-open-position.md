# tools-1: a backup printed a position that it did not hold

**Found by** an independent test of the operator's tools, `tools-1`.

**How it showed.** A backup ran while the worker was paused. The worker went on, and committed requests below the printed position. A restore to that position silently lacked them.

**Cause.** After 15 s a backup stores open positions as voids, and it printed the last position that had been given out. That is right only if the leader never commits again.

**Fix.** It prints the settled position, and says on standard error how far it holds acknowledged requests beyond that. A restore across such voids says so, and so does one that stops at the printed position and leaves those requests out. A follower also reports a deploy that came with no new position.
A reader cannot tell a dead leader from a paused one. Fencing it with a claim would make the voids true, but a follower would then depose every leader whose request takes 15 s.

**Test.** `BackupHistoryTest.thePositionOfAStalledClustersBackupMeansTheSameOnceItHasGoneOn`. `aBackupOfADeadClusterHasWhatWasAcknowledgedAboveAGap` asserted the old position, and now asserts both new ones.

**Cost.** After a crash the printed position may be below an acknowledged request's. A script that passes it to `--to-position` must leave the flag out to get all.
