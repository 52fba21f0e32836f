# A store kept what an unfinished restore had written, through every purge

**How it showed.** By reading, and then in a test. A worker had fetched a part of some partitions when it crashed, or when the plan changed, and it was not given them again.
Their keys stayed on its disk. `baton purge` reported success, though an entity among them might since have been erased.

**Cause.** A partition gets its watermark when its restore ends, and only partitions with a watermark were ever found too old. To compaction the keys were live.
A purge did not wait for a restore from nothing either, which could go on writing from a base that was older than the purge.

**Fix.** The store notes the partitions whose restore has begun, and at a start all that have no watermark. It erases them unless a restore is using them, and a purge waits until none is left.

**Test.** `RestoreTest`.

**Cost.** A purge waits for a standby that is being built. A start appends a few erasures to the store.
