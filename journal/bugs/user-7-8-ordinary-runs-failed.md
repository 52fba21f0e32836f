# A run could not be kept for ever, or add an answer to a `Long`

**Found by** an independent test from a user's side, `user-7` and `user-8`.

**How it showed.** With `ChronoUnit.FOREVER` as its `keepFor()`, a run aborted at every try to end. `total += await(...)` did not compile for a boxed `total`.

**Cause.** The duration was added before the time was clamped. And an unboxed variable did not count as a value that can be made again after a wait.

**Fix.** Plain and compiled runs both add with `World.dueAfter`, which cannot overflow. Unboxing is repeated, as boxing already was.

**Tests.** `RunDeploysTest.aRunMaySleepOrBeKeptForEver` and `aBoxedVariableMayBeAddedToAcrossAWait`. Both failed before.

**Cost.** Nothing. Both fixes are in compiled code, so they take a deploy.
