# N43: workers that restarted with smaller heaps died in the replay

**Found by** reading, in [K47](K47-leaders-limit-exceeds-a-heap.md) and [state-1](state-1-replay-of-a-large-workers-request.md).

**How it showed.** A call allocates much under a high `allocatedBytes`. The workers are killed before the next snapshot, and return with a lower limit and smaller heaps. Each runs out of memory, at every start.

**Cause.** A replay keeps its batch's limits, and counted only the entities that a call used.

**Fix.** A worker whose heap does not hold the batch's limit runs each call under a cap of 60% of its heap (`AllocationCap`). One that meets the cap makes the replay wait for a larger worker, and say so. All others run as they first did.
To wait whenever the limit is too high would have been simpler, but nearly every such log holds only small calls.

**Test.** `SmallerHeapsTest` failed without the cap. With `baton dev`, a call of 500 MB and then a heap of 256 MB, 0.3.0 ran out of memory. This waited, and gave the first reply again once the heap was back.

**Cost.** A call that allocated over the cap, but kept little of it, used to replay on such a heap, and now waits. No format changes.
