# stress-7: many calls on entities of megabytes filled the heaps

**Found by** an independent test under stress, `stress-7`, after [two earlier attempts](recovery-9-small-workers-run-out-of-memory.md) under the old scheduler.

**How it showed.** Four workers of 256 MB held 100 entities of 2 MB, and got 400 calls that each change two. Three or four ran out of memory, and no call was answered. Entities of 16 MB did it to workers of 1,024 MB.

**Causes and fixes.** We expected that entities would have to travel in pieces. Dumps of the heaps, which have 108 MB, showed three plainer things.

| held | by | now |
| --- | --- | --- |
| 32 to 46 MB | An owner reads the keys of a group of messages together, 32 at a time, and kept every value until the group's end | The store hands values over one by one, and of a large one the owner keeps only the size (`Homes`) |
| 27 MB, once that was mended | A host's oldest request may overdraw its room. Others that waited for room had pinned the same objects, so those stayed while the next request overdrew | Beyond its three rooms, a host gives back what only such requests have pinned (`Eviction.endOverdraft`) |
| 6 MB for each encoder | Its buffer doubled after a large value and stayed so, and it kept that value | It lets go of both (`ValueWriter.end`), and a buffer grows with a little to spare |

**Tests.** `HomesTest.aGroupOfMessagesHoldsNoLargeValueUntilItIsLent` and `CachedEntitiesTest.whatRequestsOverdrawInTurnDoesNotAddUp`. Both failed before.

**Cost.** A large entity may be read from the store twice, first for its size, and fetched again after a host has given it back. Each encoding of over 1 MB grows a new buffer.
