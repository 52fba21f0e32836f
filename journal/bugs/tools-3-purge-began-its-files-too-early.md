# A purge began its new files too early

**Found by** an independent test of the operator's tools: `tools-3`, `tools-4`, `tools-5` and `tools-6`.

**How it showed.** `baton purge` succeeded, and the log nodes still had erased values, a deleted key, or replies from before the horizon that it printed. After a deploy on a quiet cluster it kept a reply that was older than `keepRepliesSeconds`.

**Cause.** Kafka deletes only whole files, and the purge began new ones first. A delta that was not yet cut, or a base that was under way, then appended old data to them. The printed horizon was that of the last snapshot, though each base uses that of its start. And the horizon moves only with a batch, so a new generation began far behind.

**Fix.** The purge first waits for a snapshot that has all that preceded it and a horizon that is up to date, and then for the end of any earlier base. It prints that snapshot's horizon. An idle leader logs the horizon once a minute, so the wait is short. It does not wait for a horizon that an outage has left over ten minutes behind; those replies have not expired.

**Tests.** `FeedAndBackupTest.aPurgeAfterAQuietTimeAndADeployRemovesAReplyThatIsOldEnough`, and the four tests of these finds in `verification/known-issues/test_erasure.py`.

**Cost.** A purge takes one more snapshot, and the rest of a base that is under way. With expiry on, an idle cluster takes a position and a snapshot each minute. No format changes.
