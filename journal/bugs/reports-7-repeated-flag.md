# A second flag for one class dropped the first

**Found by** an independent test of users' files and text, `reports-7`.

**How it showed.** With `--effect-answers` twice for one class, a declined charge was posted for ever.

**Cause.** Picocli's maps, and `KeptFlags` for `cluster up`, kept the last value.

**Fix.** Both go through `ClassValues.combine`. Statuses add up, and two different values of any other flag are refused. `--set` still takes the last, as a worker does.

**Tests.** `EffectOptionsTest`.

**Cost.** Nothing.
