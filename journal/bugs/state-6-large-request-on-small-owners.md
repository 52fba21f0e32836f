# state-6: a large worker's request overwhelmed its small owners

**Found by** an independent test of workers' state and recovery, `state-6`.

**How it showed.** Two workers of 256 MB and one of 4,096 MB. One call changed a field in 220 entities of 1 MB. With no fault, links broke and the generation changed at each try, or the small workers ran out of memory.

**Cause.** The large host asked for all the entities at once, by its own budget. An owner sends what it is asked for, and closes a connection on which a quarter of its heap is unsent. Nothing bounded what came back either.

**Fix.** The leader tells every member the smallest heap (`PeerMemory`). On a clearly larger worker, a request has only a thirty-second of that asked for at a time.
If it would change more than three eighths of that heap at one owner, it is undone and gets a 503. An abort would be clearer, but each owner's share grows while a worker is away, so a fault could then cause it.
A replay also fetches by the smallest budget now.

**Test.** `LargeWorkerTest.smallOwnersAreAskedForTheirEntitiesInSteps` and `aCallWhoseWritesTheirOwnersCouldNotHoldIsHandedBack`. Both failed before.

**Cost.** Such a request takes a round trip for each step. One message has a new field, which 0.3.0 drops.

**What is left.** An owner holds a request's changes twice, plain and compressed, until their snapshot is on its disk. If the generation changes in that time, the replay writes them again, perhaps to fewer owners, and can fill a small heap.
We saw that once, on crowded cores. What a request *adds* [counts too](heaps-2-sizes-after-a-large-request.md).
