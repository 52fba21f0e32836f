# A log node believed whoever held a peer's third port

**Found by** a reading of the known issues, which admitted it only for reports of a slow disk.

**How it showed.** Two log nodes were down, and another user of the host repeated their statuses on their ports. The third node, on an empty disk, joined the log that it was told of.

**Cause.** Only callers were checked, and no listener. With certificates, reports of a disk's speed skipped the handshake.

**Fix.** With certificates those reports go over TLS too. Without, a loopback port counts only if the node's own user or root listens there.
The port still tells anyone its status: 0.3.0 reads that before it shows its certificate, and so do the commands that wait for a node.

**Tests.** `test_a_log_node_does_not_start_on_the_word_of_a_stranger` and `SecureLogTest.aStrangersReportOfAQuickDiskIsNotBelieved`.

**Cost.** One question to the kernel for each status on loopback, and ten handshakes a second while a node's own disk is slow. Neither was timed.
