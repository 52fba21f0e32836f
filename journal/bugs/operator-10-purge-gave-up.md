# A purge gave up at one late trim, and kept silent about another topic

**Found by** an independent test of the operator's tools: `operator-10` and `operator-6`.

**How it showed.** A log node paused for 3 s, and the purge failed after it had written the state twice. After a restore into a new topic, a purge succeeded while the old topic still had the value.

**Cause.** Each trim had one try of 2 s. The purge knew only its own topic.

**Fix.** Each step on the log is repeated for up to five minutes. The purge names every other topic on its log nodes that is set up as Baton's are. It deletes none, since it cannot tell a retired topic from that of a cluster which is only idle.

**Tests.** The tests of these two in `verification/known-issues/test_erasure.py`.

**Cost.** None. No command deletes a topic yet, and a purge cannot see a log node's `damaged-*` files.
