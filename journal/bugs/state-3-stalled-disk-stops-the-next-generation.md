# One stalled disk stopped the next generation

**Found by** an independent test of the workers' state, `state-3`.

**How it showed.** One worker's disk stalled in a quiet cluster of three. After a deploy or another worker's death nobody was answered, and nothing named the worker.

**Cause.** A generation serves once every member has reported its restore, and nothing timed that report. A disk counted as slow only while a delta waited for it, and there are no deltas before a generation serves.

**Fix.** The store numbers its blocking steps (`StepTracker`). Each member reports for how long the oldest has not got on, and the leader names and dismisses it after `slownessMillis` (`StalledMembers`). That also covers bases, fills, several stalled disks and the load of the code.
An outsider with a stalled disk neither claims nor asks to join. [Page 351](../351-whoever-waits-watches.md) has the options.

**Tests.** `EvictionTest.aStalledDiskDoesNotStopTheGenerationAfterAFailover`, `StalledDiskTest`, and `bin/baton simulate faults --lasting` with its planted bugs.

**Cost.** The cluster still waits for those 10 s. A disk that comes back after longer has cost its worker its place for 20 s.

**Format.** `HealthReport.stalledPercent` is a hint that older workers ignore.
