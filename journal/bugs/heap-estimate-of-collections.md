# Small collections took several times the heap that the cache counted

**How it showed.** A variant of [scheduler-2](recovery-1-replay-fills-the-heap.md) in which each entity has 10,000 sets of one number. The cache may take a third of the heap,
but a worker with a heap of 600 MB held 450 MB after a full collection, and ran one three times a second.

**Cause.** The estimate gave every value the same allowance, which suits a map of boxed numbers. Measured, an empty `HashMap` takes 3.5 times its estimate, a small set and a set of strings twice,
a map of strings 1.5 times, and an exception over six times.

**Fix.** Tables, trees, lists and exceptions add what they take when empty, and a map's node adds more if it holds a string or null (`Sizes`). A `Pattern` or a `URI` still takes about twice its estimate.

**Test.** `HeapEstimateTest`.

**Cost.** Fewer such entities fit a cache, a batch or one request. No logged limit depends on the estimate, so old logs replay as before.
