# A log node at an IPv6 literal did not start

**Found by** an independent test of the fixes for access, `wire-7`.

**How it showed.** At `[::1]` it said that `--kafka-config` guards Kafka, though it had none.

**Cause.** Kafka keeps a listener's host without its brackets, so the listener seemed to be at another address than the node.

**Fix.** Both are compared in Kafka's form.

**Tests.** `Ipv6AddressTest`, which was an expected failure.

**Cost.** Nothing.
