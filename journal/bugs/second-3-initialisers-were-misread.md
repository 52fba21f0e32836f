# A new field was null, or got the lambda of another constructor

**Found by** an independent test of the fixes of the review, `second-3`. The second was a known issue.

**How it showed.** `var usual = new BigDecimal("0.2"); rate = usual; tax = price.multiply(usual);` left a new `rate` null in stored objects. Of two constructors with different lambdas for a new field, the first won.

**Cause.** Every statement that uses an object counted as one that may change it, so the value seemed to be made of a parameter. And lambdas were compared by their names without their numbers.

**Fix.** Uses of a value that cannot change no longer count (`ImmutableValues`). Lambdas are compared by their digests.

**Tests.** `DeployTest.aValueThatCannotChangeIsAnInitialiserThoughItMeetsAParameter` and `twoConstructorsHaveACommonInitialiserOnlyIfTheirLambdasAreAlike`. Both failed before.

**Cost.** Nothing. An object that can change, and that meets a parameter, still counts as made of it.
