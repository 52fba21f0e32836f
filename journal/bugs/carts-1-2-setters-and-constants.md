# Setters run out of order, and some constants are copied

The first is fixed, and the second is open.

**Found by** an independent test of two fixes, `carts-1` and `carts-2`.

**How it showed.** A client called `setCountry("US")`, which clears the state and notes its call, and then `setState("CA")`. The country was "US" by default, and the call aborted. A setter that needed what an earlier one derives threw `NullPointerException`. A linked set of the changed fields arrived in another order, with no refusal. 0.3.0 took all three rightly.

A workflow returned `Status.OPEN`, and the client's result was not `==` to it. 0.3.0 does the same.

**Cause.** Since [one fix](forms-4-unset-fields-were-refused.md), `PlainClass.make` skips the setter of a scalar that is in place, and calls it only after the others. Since [the other](shops-1-results-of-0-3-0-changed.md), `ResultConstants` takes any method that returns the class for a factory, and any field that is not final for one that changes.

**Fix.** Scalars are set in their order while a field without a setter is not as given. Only the first of the three cases was run again. For constants, the worker would have to say that the object is one.

**Tests.** In `ClientValuesTest`: `aSetterOfADefaultValueIsCalledInItsTurn`, whose call aborted before, and `knownIssueAConstantWithAFieldThatIsNotFinalIsCopied`.
