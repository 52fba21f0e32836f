# The record of a wake kept its entity's key

**Found by** an independent test of the operator's tools, `operator-9`.

**How it showed.** An entity that was keyed by an email address woke once and was deleted. Two purges left the address in the log and the store.

**Cause.** The record of a wake, an answer or a rewrite holds its whole call, for the feed. Without expiry such a record stays for good.

**Fix.** Bases and compaction cut the call off such a record, since the feed reads only deltas. That also erases the body of an effect's answer.
Dropping the whole record was rejected. A worker may submit a wake again under the same ID after a change of generation, and whether that runs would then depend on which disk had been compacted.

**Tests.** `FeedAndBackupTest.aPurgeRemovesTheKeyOfAnEntityThatWoke`.

**Cost.** Bases and compaction read each request's record instead of only copying it. No format changes.
