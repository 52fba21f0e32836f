# A stall of shared storage cost most of the workers

**Found by** an independent test of the fixes for stalled disks, `stalls-1` and `stalls-4`. [The fix for state-3](state-3-stalled-disk-stops-the-next-generation.md) caused it.

**How it showed.** The disks of all five workers stalled for 35 s, and the cluster kept serving. They returned within one second, and four of the five were dismissed. A failover during such a stall also cost the next leader its place.

**Cause.** The leader compared reports that were out of step. The first worker to recover made the rest look like a stalled majority that had had its 30 s. A new leader had only its own report, and took itself for the only one stalled.

**Fix.** `StalledMembers` chooses nobody for 4 s after one of a stalled majority has recovered, or while a new generation's first reports are due.
To start the whole limit again at each recovery would let one disk that keeps stalling for 5 s shield a dead one for good. To wait for every report without a limit would let a blocked thread do so. Neither was built.

**Tests.** In `EvictionTest`, `nobodyGoesWhenSharedStorageReturnsForOneWorkerAfterAnother` and `aFailoverWhileEveryDiskIsStalledCostsNoOtherWorker`.

**Cost.** A disk that does not return with the others keeps its place for 4 s more. No format changes.
