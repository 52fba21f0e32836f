# Retries alone kept a cluster waiting for snapshots

**Found by** the fault simulator, in seeds 371 and 592 of `--races --eager`.

**How it showed.** 45 s after the last fault, some questions were still open. Each host served one request in 92 ms, nearly all of them retries, and clients retried about as fast.

**Cause.** The bound on what no snapshot holds counted positions, and those seeds set it to 64. A host's batch took tens of positions and logged nothing, so the cluster paused for a snapshot after every few. Seed 371 had 42,791 positions and 386 snapshots in 40 s, with almost no new call.

**Fix.** A batch that closes with nothing to log counts as one request. The campaign is unchanged, but for a line of its trace that gives the settings.

**Tests.** `AsyncOrderingTest.aBatchThatLogsNothingCountsAsOneRequest`, and seed 371 in `FaultCampaignTest`.

**Cost.** Nothing.
