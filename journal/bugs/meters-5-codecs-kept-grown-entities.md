# Readers and writers keep entities that new fields have grown

This is still open.

**Found by** an independent test of [the guard for the heap](../375-a-guard-for-the-heap.md), `meters-5`.

**How it shows.** On heaps of 400 MB, four of nine calls get only 503s. New fields have grown their entities to between 100 and 190 MB.

**Cause.** With such a call undone, over 200 MB are still live. We had suspected the caches. But each thread's `ValueReader` and `ValueWriter` keeps its table of back references until its next value, and so the whole of its last entity.
No budget counts those.

**An attempt that was undone.** Both let go of a large value as soon as they were done with it. All nine calls then got final replies, in three runs of three.
But the worker of [`meters-3`](meters-3-kept-copies-got-no-abort.md) then ran out of memory in every run of its test, and in none of four without this change.
So the guard can stop a call too late, and the kept objects seem to have hidden that. It must be mended first.

**Test.** `test_entities_that_new_fields_have_grown_are_let_go_after_their_calls` is an expected failure.
