# vault-1, vault-4: a bucket that was down stopped the cluster at the next change

**Found by** an independent test of the bucket, `vault-1` and `vault-4`.

**How it showed.** One of three workers had been restarted two layers earlier. With the bucket down, one SIGTERM or a restart of two workers stopped all answers until it was back.

**Cause.** Workers keep the partitions that they once had. Such a copy needs layers from the bucket, but was reported like a current one, so it won partitions from the disks that had them. A worker that gained one also read those layers, and never asked the live owner.

**Fix.** A copy that needs the bucket is not reported, and comes from its owner if it has one. A restore that the bucket fails goes back to the owners too. No old copy is erased for a fill before the cluster serves, since the owner may have less.

**Test.** `BucketOutageTest` lets each worker leave, and each survive, in the simulator, so it is no race.

**Cost.** A worker that was away for two layers gets its whole share from the owners, and not just the layers since. No format changes.
