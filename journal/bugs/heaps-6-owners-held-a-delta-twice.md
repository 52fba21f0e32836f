# Small owners held a large call's changes twice

**Found by** an independent test of workers whose heaps differ, as `heaps-6`, and `heaps-4` with entities of zeros.

**How it showed.** A call on a large worker that changed over three eighths of the smallest heap at one owner always got a 503. 0.3.0 committed it if its entities compressed well.

**Cause.** [That bound](state-6-large-request-on-small-owners.md) allowed for an owner that holds its changes both plain and compressed until the next snapshot.

**Fix.** A delta of over a quarter of the heap is packed a few megabytes at a time, and no chunk is kept (`StreamedDelta`). So the bound is now nine sixteenths, for any data.
To weigh a call by how well it compresses was rejected: that needs an encoding before it is known to stand, and helps only some data.

**Test.** `test_a_large_workers_request_may_change_many_entities_of_small_ones` was an expected failure. It changes 190 MB of noise beside two workers of 150 MB.
`LargeWorkerTest.writesOfHalfAnOwnersHeapAreCommittedAndStored` runs in the simulator.

**Cost.** Such a delta is compressed twice, and its standbys read it from the log. No format changes.

**What is left.** A call over the new bound still gets a 503 and no abort, since an owner's share grows while a worker is away.
