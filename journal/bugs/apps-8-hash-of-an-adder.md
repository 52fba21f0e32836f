# The hash of a `LongAdder` stopped the cluster

**Found by** an independent test of applications, `apps-8`.

**How it showed.** A workflow stored the hash of a record that held a `LongAdder`. After one kill the replay differed on every worker.

**Cause.** Every `Number` was taken to hash by its value, but an adder hashes by its address.

**Fix.** A number without a `hashCode` of its own hashes to zero, like any such object. It first went by no compiler version, [which was wrong](sweeps-6-log-with-adders-did-not-replay.md).

**Tests.** `HashesTest.aNumberThatIsEqualOnlyToItselfHashesToZero`.

**Cost.** Nothing.
