# A call that keeps copies gets a 503 at every try

This is still open.

**Found by** an independent test of [the guard for the heap](../375-a-guard-for-the-heap.md), `meters-3`. On 0.3.0 the worker ran out of memory instead.

**How it shows.** On a heap of 270 MB, a call that keeps copies of an array of 8 MB never gets its abort.

**Cause.** It is stopped with 176 MB live, of which the rest of the worker holds 77. So it has 99 MB, and only one with over 104 is taken for the cause.

**An attempt that was undone.** `HeapWatch` remembered what the rest held, and let the next try go on until it had had its share beyond that, or the heap was five sixths full.
In its one run alone, the tries got 503 and then 422. But [another change](meters-5-codecs-kept-grown-entities.md) showed that the guard has too little margin even at two thirds, and a dead worker is worse. A smaller share was rejected by reasoning, since others' load could then abort a good call.

**Test.** `test_a_call_that_keeps_copies_on_a_small_heap_aborts_for_good` is an expected failure.
