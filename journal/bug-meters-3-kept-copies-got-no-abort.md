# A call that kept copies got a 503 at every try

**Found by** an independent test of [the guard for the heap](375-a-guard-for-the-heap.md), `meters-3`. On 0.3.0 the worker ran out of memory instead.

**How it showed.** On a heap of 270 MB, a call that kept copies of an array of 8 MB never got its abort.

**Cause.** It was stopped with 176 MB live, of which the rest of the worker held 77. So it had 99 MB, and only one with over 104 is taken for the cause.

**Fix.** `HeapWatch` remembers what the rest held. The next try goes on until it has had its share beyond that, or the heap is five sixths full.
A smaller share was rejected, since others' load could then abort a good call.

**Test.** `test_a_call_that_keeps_copies_on_a_small_heap_aborts_for_good` was an expected failure. The tries now get 503, and then 422.

**Cost.** A second try can leave only a sixth of the heap free. While others hold about half of it, such a call still gets a 503.
