# A new field sent every read to a slow host

**Found by** an independent test of [the guard for the heap](../375-a-guard-for-the-heap.md), `meters-2`. No release had it.

**How it showed.** A deploy added three small fields to 100,000 objects of one entity. Checkouts that read it fell from 2,007 in ten seconds to 67.

**Cause.** Each initial value has a reader of its own, which is a kilobyte of garbage. The guard counted that, and stopped the decoding under every budget, so the entity was never cached there.

**Fix.** Under a budget, a migration counts only what reading the initial values allocates. The same run then gave 1,886 and 2,854.
To stop a migration only once the heap is full also worked, but would let several threads each build a huge entity, and ask for full collections.

**Test.** `test_calls_that_read_a_migrated_entity_do_not_all_become_heavy`.

**Cost.** A second reading of the thread's counter for each initial value.
