# A joiner's stalled disk blocked joins and leaves

**Found by** an independent test of the workers' state, `state-2`.

**How it showed.** A worker was dismissed for its stalled disk, and asked to join again. From then on no other worker could join or leave.

**Cause.** Every plan had every joiner, and waited without limit for all of them to warm up.

**Fix.** A joiner stops asking while its disk is stalled. The leader leaves out one that does not answer the plan, and puts one that has dropped out behind the others (`PendingJoins`), which also covers a joiner that keeps crashing.
A leave gets a plan without joiners. That is not so if most members leave, since the rest would otherwise take all the state, or the last would stop before its successors had any.

**Tests.** `STALLED_DISK`, `DEAF_JOINER` and `CRASHING_JOINER` of `bin/baton simulate faults --lasting`, each with its planted bugs.

**Cost.** A join and a leave at the same time now take two generations. No format changes.
