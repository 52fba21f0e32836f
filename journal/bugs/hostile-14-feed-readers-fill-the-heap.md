# hostile-14: readers of the feed filled the heap

**How it showed.** An entity of 15 MB was written while 37 readers followed one worker's feed. The worker ran out of memory.

**Cause.** A reader was reckoned at 32 MB. Each decodes the entity and makes several copies of its line, and all of them come to it at once.

**Fix.** Readers take turns at a part of a delta, or an entity, of over 2 MB. A worker has one turn for each GB of heap. An entity counts by its decoded size, since an array of zeros is stored in a few bytes.

**Test.** `LargeValuesTest`, and `SmallHeapTest.readersOfTheFeedTakeTurnsAtALargeEntity` on a real process.

**Cost.** A reader that stops within a large line delays those that wait for a turn, until it is dropped a minute later. Calls are not affected.
