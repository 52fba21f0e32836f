# core-1: one read stops a restored cluster

**Found by** an independent test of the core scheduler, `core-1`.

**How it showed.** After a restore, one read used an entity of 1 MB and followed 60 references. No worker answered any call for the next 90 s.
On a cluster that was never restored the same read skipped 15 billion positions, which are four hours of a restored one's.

**Cause.** Two rules were missing.

- Every strike of an overdue request doubled its lead, up to 2^30. The large entity put the chase off, so each link was a strike, though a lead is no help against a missing object.
- The sequencer gave out any lead. A manifest may not commit a position beyond the time in microseconds, so it then waited, and every reply with it.

**Fix.** Only a strike for a later stamp counts against an overdue request. At a reserved position that can happen only if other batches have overtaken it, so a lead grows only as far as real traffic makes it.
And the sequencer cuts each lead to half of the positions that the clock has left, whatever a host asks for. That also covers hosts of 0.3.0 during an upgrade.

We did not make the sequencer refuse every position beyond the clock. After a restore whose clock was ahead, that would stop the cluster until the time had caught up.
There a lead is 1,024 plus the positions that requests have used since the last one, so a request still ends, and its manifest waits a microsecond for each.

**Tests.** `RestoredClusterTest` runs such a request on whole simulated workers; without the fix it skipped 6.3 million positions. `PositionSequencerTest` covers the cut.
Three seeds in thirteen of `baton simulate faults` now begin on restored positions, and `baton simulate schedule` gives its sequencer one position for each microsecond.

**Cost.** None measured. No format changes.
