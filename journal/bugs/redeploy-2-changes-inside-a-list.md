# A new field missed the changes inside its `List.of`

**Found by** an independent test of the fixes of deploys, `redeploy-2`.

**How it showed.** After `var all = List.of(new Bin()); all.get(0).cap = 10; bins = all;`, stored objects had bins of 0.

**Cause.** [An unmodifiable collection counted as a value that cannot change](second-3-initialisers-were-misread.md), whatever it held.

**Fix.** It counts only if its elements cannot change either.

**Test.** `DeployTest.anInitialiserIncludesChangesToWhatAnUnmodifiableListHolds`, which failed before.

**Cost.** A list of lists that also meets a parameter counts as no initialiser, as in 0.3.0.
