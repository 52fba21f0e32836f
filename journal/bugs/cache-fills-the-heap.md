# Cached entities filled the heap, with no fault and one client

**How it showed.** Two ordinary workloads each killed a lone worker with a heap of 600 MB.

1. Each request added a page of 1 MB, and then added up all pages. The 270th ran out of memory. The 269 before it were committed, though a replay must hold each one's pages both as stored and as decoded.
2. A thousand small entities were busy, and then one post added 1.5 MB to each.

**Cause.**

1. Only decoding sent a request to a rehearsal, where [its entities are held to the budget](scheduler-5-wide-request-is-never-answered.md). These were cached, and the cache never evicted what the last batch had used.
   The first transaction of a batch is also exempt from the budgets, so it was lent all that it claimed.
2. A cached entity counted as its size when it was last encoded. A busy one is encoded only at a snapshot, and many batches fit between two.

**Fix.**

1. A huddle stops a transaction whose entities, the largest apart, pass `budgetBytes`, cached or not. It is rehearsed, and aborts if they really do not fit. One visit over that many does not stand either.
   Each owner lends an exempt transaction only a share. What a batch has used stays in the cache only up to a budget and the largest entity.
2. The cache adds what each batch has added to an entity, going by the bound that the limit on its size keeps anyway.

**Test.** `CachedEntitiesTest`. On real processes the first workload now aborts at its 42nd request with `LimitExceeded`, and the second ends.

**Cost.** A request that ran only because all its entities happened to be cached now aborts, as it would have after a restart. A value that replaces another counts as growth, so a cache encodes its changes
once `cacheBytes` of values have been stored, and not only at a snapshot.
