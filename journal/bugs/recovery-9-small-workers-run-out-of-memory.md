# recovery-9: workers of 256 MB ran out of memory with no fault

**How it showed.** One client edited 1,000 entities of 256 kB on six such workers, and one of them died.

**Cause.** We took no heap dump, and found two holes by reading. A batch did not count the cached entities that it used, so it could hold a cache and a budget of them.
And an owner read 64 entities from its store at once, before any budget saw their size: 16 MB here, which is a whole budget, and a gigabyte at the limit of an entity's size.

**Fix.** A batch counts cached entities ([recovery-1](recovery-1-replay-fills-the-heap.md)). One read of the store takes only as many entities as could come to 2 MB, going
by the largest that it has seen of their class (`OwnedObjects.loadAll`). The rest are read when their turn comes, if the budget allows.

**Test.** `LargeEntitiesTest.aBatchReadsNoMoreOfThemFromTheStoreThanItHasRoomFor`, and `ReplayMemoryTest.theFirstRunCountsThemAsDecodedToo`.

**Cost.** After one large entity, the small ones of its class are read in smaller groups for the rest of the generation.

## Entities of megabytes

**How it showed.** One post that made 150 entities of 2 MB killed three or all of four such workers, in two runs of two, some of them during the replay. Four workers of 1,024 MB made 600.

**Cause.** A batch could change a whole budget of state on each worker, which there is an eighth of a heap of 108 MB. That state is then held as objects, as stored, and in the changes of two or three batches that the store does not have yet.

**Fix, in part.** An allocation of 64 kB or more, and such an entity that is read from the store, counts three times in a batch's budget (`OwnedObjects.withRoomToStore`). That defers requests, and aborts none.
The post, and one that changed each entity, then ended in the one run that we made. With allocations alone counted so, the post had ended in two runs of three.

**Test.** `CachedEntitiesTest.aBatchLeavesRoomToStoreWhatItAdds` and `andToStoreTheLargeEntitiesThatItReads`.

**Cost.** Batches of such requests are a third as large. We did not measure what that costs in speed.

**What is left.** Four clients whose calls each changed two of those entities then killed a worker. Its heap had 75 MB of large arrays: 19 MB of unstored changes, and the rest in a dozen places, among them both stages of the batch and buffers that keep their largest size.
Each stage has a budget of its own, and cached or borrowed entities still count once (`knownIssueABatchLeavesNoRoomToStoreTheCachedEntitiesThatItChanges`).

**An attempt that failed.** We counted those three times too. Four workers of 256 MB had 100 entities of 2 MB, and four clients each posted 100 calls that change two of them.

| counted three times | runs | runs in which a worker ran out of memory |
| --- | --- | --- |
| as now | 1 | 1 |
| also entities found in a cache (`OwnedObjects.noteCacheHit`) | 4 | 3 |
| those, and loans (`Lender.send`) | 2 | 2 |

Those deaths came within 7 s. In the one run without, no post had been answered when we stopped it after 20 s. So the counting that the test shows is not the whole cause, and we did not keep the change.
It would also end a batch at a third as many busy large entities, even where they are only read.

**What the heap holds.** We dumped a worker's heap as it failed under that load, once as it is and once with about a quarter of the usual `budgetBytes`. The heap has 108 MB, and all smaller objects come to about 10 MB.

| MB in arrays of over 200 kB | budget of 13.5 MB | budget of 3.5 MB |
| --- | --- | --- |
| entities and loans of the batch and the caches, many both decoded and stored | 33 | 23 |
| messages: round buffers, frames being read, copies kept for a relay | 14 | 20 |
| scratch buffers of the encoders, and the last value that each reader or writer saw | 14 | 12 |
| changes on their way to the store | 8 | 12 |
| on threads' stacks, and the rest | 7 | 7 |

So nothing piles up, and the budget is not the main term. A batch that holds about seven of these entities needs room for some 37 copies of one, and more than half of those are outside every budget.
Each buffer on an entity's way has to take a whole one, several have grown to twice that, and there are buffers for each peer. A budget also lets one more entity through for each stage and each peer, so that a batch always advances.
That is why counting more strictly did not help: with the small budget a worker died in two runs of two. Workers of 512 MB answered all 400 calls, in one run.
A fix would have to send and encode an entity in pieces, or share and release those buffers. That is no small change, and we did not try it.
