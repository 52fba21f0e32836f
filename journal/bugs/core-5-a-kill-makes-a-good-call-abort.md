# core-5: a kill made a good call abort for good

**Found by** an independent test of the core, `core-5`.

**How it showed.** A call over 1,200 entities of 40 kB committed in a cluster with one large worker. Sent while that worker restarted, it got `baton.LimitExceeded`, and so did every retry.

**Cause.** A request aborted if it did not fit the largest member of the present generation.

**Fix.** Once its workers have differed in size, a cluster logs the name and budget of the largest (`LargestWorker`). While no member that runs calls is as large, a request that does not fit is handed back with a 503.
The entry is lowered only when a worker of that name comes back smaller. An expiry would have let a long fault cause the abort after all.

**Test.** `LargeWorkerTest.aLargeCallIsHandedBackWhileItsWorkerIsAway` failed before. `itAbortsOnceThatWorkerHasComeBackSmall` covers the way down.

**Cost.** While that worker is away, a request that would not fit it either gets a 503 too, since nobody can tell.

**Format.** The entry is new, so it is written only from cluster version 16 on. Until `baton raise-version` the bug remains. A restored cluster starts without the entry.
