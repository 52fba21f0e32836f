# Log nodes ran out of memory on a TLS alert

**How it showed.** In CI, all three log nodes stopped as they started on copies of a killed cluster's disks. 0.3.1 found the cause and moved the test's ports, but left the bug.

**Cause.** A node that has moved calls its old addresses until the controller has the new ones. Kafka's clients take the first four bytes of any answer for its size, without a bound, and a TLS alert reads as 352 MB. Twelve fetchers for each peer ask at once.

**Fix.** Every Kafka client, in log nodes, workers and commands, now closes a connection that announces over 100 MB (`ResponseLimit`). Rewriting the old addresses would have left any port that is taken while its node is down.

**Test.** `ResponseLimitTest`, and `test_moved_log_nodes_start_although_a_tls_server_has_their_old_ports`.

**Cost.** It reaches into Kafka's selector by reflection, and the first of those tests fails if that changes.
