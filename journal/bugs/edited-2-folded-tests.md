# A waiting Kotlin run took the branch of a new run's value

**Found by** independent tests of the fixes of deploys, `initials-6` and `edited-2`.

**How it showed.** After `val n = 3` became `5`, a waiting run read 3, but `n > 4` was true. A run that held null entered `if (x != null)` once new runs made an object there, or returned early without one. `is` went wrong likewise.

**Cause.** kotlinc folds a test whose result it knows from the method's own code. The review knew of that only for a null, and for a number that changed its sign.

**Fix.** The compiler notes what kotlinc knew of each variable, and the marks that folding leaves after the wait (`FoldedTests`). If both the fact and that code change, the deploy is refused:

| the new fact | if |
| --- | --- |
| null, another character, or a number of another sign | always, as before |
| a number of the same sign | a line that kept only a `nop` leads elsewhere, or a 0 and a 1 have changed places |
| an object, any other number, or a value that has passed a test for null | the old value was null, or a test of the variable is gone |
| a number or null that differs from that of an earlier version | there is a further such line |

A `try`, a loop, a `when` and an inlined lambda have such lines too, and do not count.

**Test.** `KotlinEditsTest`: the cells with "fold" in their names, and `aLaterIfOnAnEditedNumberIsRefused`.

**What is left.** `if (n > 4) "many" else "few"` on one line leaves no mark. With kotlinc 2.1.21 its instructions and tables are those of a plain `"many"`, so no rule can refuse it and pass an edited message.
The same holds for a comparison that a later deploy adds as a value, and for an `if` on one line that it adds and that is true. The marks are a heuristic: a folded `if` that is followed at once by another condition passes for a `when`.

**Cost.** A number may not change in the same deploy as a `true` or `false` after its wait. The jar's resource `literals`, which no release has had, gets more fields.
