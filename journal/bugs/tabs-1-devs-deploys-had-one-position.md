# The deploys of `baton dev` had one position

**Found by** an independent test of the fixes, `tabs-1`.

**How it showed.** Two reloads with no request between them had one position in a backup, so they could not be undone apart.

**Cause.** Only a deploy over HTTP took a position.

**Fix.** `RunningWorker.deploy` takes one too, unless that code was running already.

**Test.** `FeedAndBackupTest.devsOwnDeploysCanBeUndoneApart`.

**Cost.** A reload waits for one more batch.
