# One log node's certificate stopped every worker that started

**Found by** an independent test of faults under TLS, `disks-4`.

**How it showed.** One log node's certificate ran out. Workers that restarted then stopped, and said that Baton needs Kafka 3.6.

**Cause.** Kafka's client picks a broker at random, and a failed handshake is final for it. The advice came from a test for a superclass of that exception.

**Fix.** A start tries new clients, and gives up only after 40 failed handshakes. A wrong password still ends it at once, since more tries could lock the account.

**Tests.** `SecureLogTest.tlsAndSaslAdmitTheRightPasswordAndNeverShowIt`.

**Cost.** A certificate that every node refuses is reported a few seconds later.
