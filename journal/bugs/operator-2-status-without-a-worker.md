# `baton status` succeeded while a worker was missing

**Found by** an independent test of the operator's tools, `operator-2`.

**How it showed.** The documented rolling restart stopped the second of two workers before the first was back.

**Cause.** It looked only at the present members.

**Fix.** It fails with fewer members than `--expect-workers`, and if a worker in `--url` is missing, which also works against 0.3.0. Since reports are seconds old, a cluster must still look well four seconds after the first answer.

**Tests.** `ClusterStatusTest.failsWhileAWorkerThatIsExpectedOrNamedIsMissing`.

**Cost.** A successful status of a cluster takes four seconds.
