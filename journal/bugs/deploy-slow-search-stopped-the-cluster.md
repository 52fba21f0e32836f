# A search that fell behind stopped the cluster

**Found by** a developer, while writing the test of the known refusal of such a deploy.

**How it showed.** In a simulation, entities were written twice as fast as the deploy could search them. Nothing was answered for 40 s, until the deploy gave up with "It may still take effect".

**Cause.** The switch bounds what it reads itself. But it first waited for the job that had begun while the cluster served, and that job has no bound.

**Fix.** If that job is over four snapshots behind when its time is up, the switch is called off at once. The deploy waits for the job while the cluster serves, and tries again. After three tries it is refused, with the true reason.

The refusal stays. To end it, the switch would have to stop the cluster for the whole backlog, or the search would have to slow the writers.

**Test.** `SlowSearchTest`. It was not tried on real processes.

**Cost.** A deploy whose job was about to end may need one more try. No format changes.
