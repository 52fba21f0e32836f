# A purge said nothing of a log node's damaged-* files

**Found by** a reading of the known issues.

**How it showed.** The purge succeeded, while records that a log node had set aside still held erased values.

**Cause.** A purge sees a log node only through Kafka, which does not know those files.

**Fix.** It asks each node's third port for their number, and names the nodes that have some, or do not say. It deletes none, since one may be a record's last copy.
If no node answers, the log is taken for a Kafka of the user's own. So a log whose nodes all still run 0.3.0 gets no such line.

**Test.** `test_a_purge_names_the_log_node_that_has_set_files_aside`.

**Cost.** The third port has one more request, `D`, on which 0.3.0 hangs up.
