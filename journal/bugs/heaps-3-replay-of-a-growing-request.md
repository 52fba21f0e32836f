# heaps-3: the replay of a request that added much killed the small workers

**Found by** an independent test of workers whose heaps differ, `heaps-3`.

**How it showed.** A large worker gave a text of 500 kB to 600 entities, and was killed before the next snapshot. Both workers of 384 MB ran out of memory.

**Cause.** [The replay counted](state-1-replay-of-a-large-workers-request.md) only what the call had fetched. The entities share the text until they are encoded.

**Fix.** Before it keeps a call's writes, the replay measures their `Growth` as the first run did. It waits for a larger worker if that is over 60% of its heap, and half as much again as it would itself allow.

**Test.** `LargeWorkerTest.aReplayThatAddsMoreThanAHeapHoldsWaitsForALargeWorker`.

**Cost.** A replay in order looks at the bound of each written entity.
