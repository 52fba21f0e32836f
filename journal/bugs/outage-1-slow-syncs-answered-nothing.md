# Workers with slow syncs answered nothing

An independent test of [the workers' notes](../350-workers-witness-every-reply.md) found it: `outage-1`. That change caused it.

**How it showed.** Each sync of two workers' storage took 5.5 s, and succeeded. Both stayed ready, but all eight calls were told to retry. 0.3.0 answered each within 0.4 s.

**Cause.** A reply waits for up to two syncs, and was handed back after 5 s. Each retry has a new manifest, and so needs a new sync.

**Fix.** `ReplyGate` adds twice the time of its last sync, counting 10 s at most. A longer fixed wait would keep the clients of a disk that stalls suddenly from the other workers.

**Test.** `WitnessTest.aDiskWhoseEverySyncIsSlowOnlyDelaysReplies`.

**Cost.** If a slow disk then stalls, its clients wait up to 25 s for their 503. No format changes.

**What is left.** While every worker's disk is stalled, nothing is answered. That is the price of the note.
