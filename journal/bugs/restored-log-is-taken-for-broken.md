# A restored log is taken for broken if its first leader dies early

**Found by** `baton simulate faults --seed 377`, as soon as some of its seeds began on restored positions. It was not shown on real processes.

**How it showed.** The leader of a restored cluster stopped just after it had begun to serve. From then on every worker said "the control log lacks its last snapshot or a manifest after it", and none served again.

**Cause.** Batches commit out of order. If the first manifest lists only a later batch, its settled position is the end of the positions that the restore skipped.
A reader of the log required settled batches up to that position, and there were none. The next manifest ends that state, but a dead leader writes none.

**Fix.** `ControlLogState` accepts a settled position that the timeline skips to. Nothing was missing from such a log, so it opens now.

**Test.** `ControlLogTest.theFirstManifestAfterARestoreMaySettleNothing`.

**Cost.** None. No format changes.
