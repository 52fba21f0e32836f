# Readers and writers kept entities that new fields had grown

**Found by** an independent test of [the guard for the heap](375-a-guard-for-the-heap.md), `meters-5`.

**How it showed.** On heaps of 400 MB, four of nine calls got only 503s. New fields had grown their entities to between 100 and 190 MB.

**Cause.** With such a call undone, over 200 MB were still live. We had suspected the caches. But each thread's reader and writer kept its table of back references until its next value, and so the whole of its last entity.
No budget counted those.

**Fix.** Both let go of a large value as soon as they are done with it. All nine calls then commit.

**Test.** `test_entities_that_new_fields_have_grown_are_let_go_after_their_calls`.

**Cost.** One comparison for each decoding and encoding.

**What is left.** A call that takes an array out of an entity of half the heap still gets only 503s (`test_an_entity_that_new_fields_have_grown_to_half_the_heap_gets_a_final_reply`).
Probably that is because its decoded entity counts as the rest of the worker's.
