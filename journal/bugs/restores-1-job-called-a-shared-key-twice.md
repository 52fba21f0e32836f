# restores-1: a job called an entity twice if its key was shared

**Found by** an independent test of the commands' fixes, `restores-1`.

**How it showed.** `Member/p` and `Patron/p` were credited 100 by one job. The command was run again with 150 and the same `--job`. It should have stopped, and one of them ended with 250.

**Cause.** [An earlier fix](edges-1-what-the-first-fixes-broke.md) took any conflict on a shared key to mean that the other entity had the ID, and went on to a second ID. The conflict was the entity's own.

**Fix.** After a conflict, the job sends the same call for each of its other classes under that ID. The ID is used, so none can run. Only a stored reply shows that another entity has it. Classes count even if their entity is gone, so a job that deletes can go on too.
A note of the job's arguments was rejected: a job that 0.3.0 began has none, and each note shows in the feed.

**Test.** `EachCommandTest.aJobReachesSubclassesAndMayGrowAtItsEnd`.

**Cost.** For each conflict, one request for each other class at most. A job that is resumed for a subclass alone stops at a key whose ID a class outside it has.
