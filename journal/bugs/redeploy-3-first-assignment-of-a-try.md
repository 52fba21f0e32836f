# The first assignment of a `try` was skipped

**Found by** an independent test of the fixes of deploys, `redeploy-3`.

**How it showed.** `try { limit = 100; parse(text); } catch (...) {}` left a new `limit` at 0. On 0.3.0 it is 100.

**Cause.** [The handler was followed](second-4-assignments-around-handlers.md) from instructions that cannot throw.

**Fix.** It is not followed from those, or from the assignment itself.

**Test.** `DeployTest.anAssignmentInATryCountsIfNothingBeforeItCanThrow`, which failed before.

**Cost.** An assignment that always throws needs `--leave-empty`, as in 0.3.0. One that follows any call in its `try` still counts as none.
