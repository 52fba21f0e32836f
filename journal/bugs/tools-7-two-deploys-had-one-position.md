# Undoing one deploy undid two

**Found by** an independent test of the operator's tools, `tools-7`.

**How it showed.** Two deploys had no request between them. A restore to the position that the backup printed for the second ran the code from before the first.

**Cause.** A deploy is known by the position before it, and took none itself.

**Fix.** The worker that was asked takes a position under the new code before it answers. A retry of that deploy does so too.

**Tests.** `FeedAndBackupTest.twoDeploysWithNoRequestBetweenThemCanBeUndoneApart`.

**Cost.** A deploy waits for one more batch. No format changes.
