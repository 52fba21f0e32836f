# A cache that was slightly too small kept almost nothing

**How it showed.** After the fix of [scheduler-2](recovery-1-replay-fills-the-heap.md), a round of orders over 160 price lists of 0.4 MB on five workers took 0.1 to 0.7 s,
where 0.2.0 took 0.04 s. The reproduction of scheduler-2 could no longer judge, since it waits for 40 rounds under 0.5 s.

**Cause.** The estimate was not at fault: it gives 4 MB for a list, and by the JVM's object layout one takes 3.7 MB or more. But the lists of the busiest worker now came to a little more than its cache,
and than one batch's budget, so a round took several batches. A full cache then evicted all that had not been used since its last eviction, and did so after every batch. So each batch threw out the lists of the next.

**Fix.** A full cache evicts only its excess and a sixteenth more (`OwnedObjects.makeRoom`). Entities that have been idle for a whole snapshot go first, and then the newest, so that calls which take turns over too many
entities still find most of them. An entity of 64 kB or more may stay idle through four snapshots. Even a few misses in each round cost a full collection twice a second, so
in a heap of 256 MB or more the cache may now take a third, where it took a quarter. A round takes about 0.06 s.

**Test.** `LargeEntitiesTest.requestsThatTakeTurnsOverAFewMoreThanFitTheCacheMostlyFindThemThere`, and `theyStayCachedThroughAFewSnapshotsButNotForEver`.

**Cost.** A twelfth of the heap more for the cache. Entities that do not fit it are still decoded for each use, where 0.2.0 kept them until the heap was full.
