# recovery-9: workers of 256 MB ran out of memory with no fault

**How it showed.** One client edited 1,000 entities of 256 kB on six such workers, and one of them died.

**Cause.** We took no heap dump, and found two holes by reading. A batch did not count the cached entities that it used, so it could hold a cache and a budget of them.
And an owner read 64 entities from its store at once, before any budget saw their size: 16 MB here, which is a whole budget, and a gigabyte at the limit of an entity's size.

**Fix.** A batch counts cached entities ([recovery-1](bug-recovery-1-replay-fills-the-heap.md)). One read of the store takes only as many entities as could come to 2 MB, going
by the largest that it has seen of their class (`OwnedObjects.loadAll`). The rest are read when their turn comes, if the budget allows.

**Test.** `LargeEntitiesTest.aBatchReadsNoMoreOfThemFromTheStoreThanItHasRoomFor`, and `ReplayMemoryTest.theFirstRunCountsThemAsDecodedToo`.

**Cost.** After one large entity, the small ones of its class are read in smaller groups for the rest of the generation.
