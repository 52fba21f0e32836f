# A replaced log node crashed as it joined an old cluster

An independent test of the log found it: `lognode-10`.

**How it showed.** Once Kafka had trimmed the controller's log, a node on an empty disk could end with `...checkpoint does not exist`, or `Log doesn't have a last fetch epoch`.

**Cause.** The main thread read the node's own status while Kafka replaced that log by a snapshot, and any failure there ended the process.

**Fix.** `Peers` reads the status again after those two kinds of failure, for up to 30 s. The scrubber's thread, whose failure also ends the node, asks in the same way. The other threads already tried again.

**Test.** `PeersTest`.

**Cost.** None. No format changes.
