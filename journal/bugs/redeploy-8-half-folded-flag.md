# A waiting Kotlin run took the other branch

**Found by** an independent test of the fixes of deploys, `redeploy-8`.

**How it showed.** After `val charged = true` became `false`, a waiting run printed `true` and took the `else`. 0.3.0 does too.

**Cause.** kotlinc folds the tests of a constant local, but not its other uses. [Any read counted as not folded](user-2-a-folded-constant-changed.md).

**Fix.** A constant `Boolean` always counts as folded. An `Int` or `Char` stays open. Its folded comparison leaves no instruction, so that would refuse every edit of such a number.

**Test.** One cell of `KotlinEditsTest`. The same edits showed the bug on `baton dev` before.

**Cost.** The edit of such a flag is refused even if nothing tests it. Renaming it goes through.
