# A worker under sudo never joined

**Found by** an independent test of the fixes to access, `wire-6`. 0.3.0 does not have it.

**How it showed.** Beside an ordinary user's cluster, a worker of root's stayed at 503 unless its address sorted first.

**Cause.** The lower address calls. Everyone admits root, but root admitted only itself.

**Fix.** A worker's port for peers also admits the user who listens at its log's loopback addresses. That user can write to the log, and so run code on the worker already.
The worker asks once the log has answered, and trusts nobody more if two users listen. To trust whoever listens at a peer's address would let any user in.
Beside a Kafka that a third user runs, root's worker still needs certificates. Another user's worker is now told of the rule, and not only of Kafka's version.

**Test.** `test_a_worker_of_root_joins_the_cluster_of_an_ordinary_user`.

**Cost.** None, and no format changes.
