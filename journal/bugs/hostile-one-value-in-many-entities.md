# A request that stored one value in many entities filled the heap

**How it showed.** One call passed a text of 15 MB, or an array of 12 MB, to 300 new entities, and its worker ran out of memory. A message of 400 KB to a few thousand inboxes is the same request.

**Cause.** The value is allocated once, so the limit on allocation did not see it, and the turns allow gigabytes to be passed. A rehearsal made room only for entities as they were before the call.
Batches and replays, too, counted only what calls had allocated.

**Fix.** A rehearsal follows what its call adds to entities (`Growth`). Past the limit the call is given up, like [one whose entities do not fit](scheduler-5-wide-request-is-never-answered.md): it aborts, and the log keeps the abort.
A replay never applies this limit, so logs of 0.2.0 replay as before. The budgets of batches and replays count a visit for what it has added, if that is more than it has allocated.

**Test.** `OversizedRequestsTest.soDoesOneThatStoresAValueInTooManyEntities`, and the test after it.

**Cost.** A new limit: a request may add twice `budgetBytes` to its entities, and always twice `allocatedBytes`. By default that is an eighth of the heap, and at least 128 MB. The sizes are checked in steps, so up to a quarter more may pass.

**A variant.** The limit was checked only as a call entered an entity. A chain of 300 calls, each of which stored the value after its callee had returned, still killed the worker.
It is now checked whenever control leaves an entity (`Host.isOutgrown`). `OversizedRequestsTest.orThatStoresItInEachAsAChainOfCallsReturns` shows it, with and without callbacks.
