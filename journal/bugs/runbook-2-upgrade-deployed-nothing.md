# The upgrade's deploy did nothing, and succeeded

**Found by** an independent test of the operator's procedures, `runbook-2`.

**How it showed.** The changelog had the commands upgraded after the deploy. The old command made the old jar again, and was told that every worker runs it already. No fix of the compiler took effect, and `baton status` found no problem.

**Cause.** The review confirmed an unchanged jar before it asked which compiler had made it.

**Fix.** A jar of an earlier compiler is refused even if it is running. Once the cluster version is raised, `baton status` names such code. The changelog has the commands upgraded first.

**Tests.** `BehaviourTest.theRunningCodeOfAnEarlierCompilerIsRefusedAndNotConfirmed`.

**Cost.** Nothing.
