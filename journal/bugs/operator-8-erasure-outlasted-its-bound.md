# Erased values outlasted their bound by a sixteenth of the feed

**Found by** an independent test of the operator's tools, `operator-8`.

**How it showed.** With `keepFeedSeconds=224` and a period of a second, a value left the log after 240 s, where the bound is 229 s.

**Cause.** The log was trimmed only to a checkpoint, and there are sixteen in the feed's time.

**Fix.** Each periodic purge finds the latest snapshot whose requests are all older than the feed's time, and that takes the place of the oldest checkpoint (`FeedStarts`). It never passes the next checkpoint, which goes by a steadier clock. More checkpoints were rejected: each snapshot's record has them all, and a month of feed would need thousands.

**Tests.** `test_an_erased_value_leaves_the_log_within_its_bound` in `verification/known-issues`, which takes four minutes.

**Cost.** Where the feed is over sixteen periods long, the leader walks back through its snapshots once for each checkpoint. No format changes.
