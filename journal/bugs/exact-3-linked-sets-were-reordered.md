# A linked set or map arrived in another order

**Found by** independent tests of arguments, `exact-3` and `forms-3`.

**How it showed.** A constructor put the latest choice first in a `LinkedHashSet`. The Java client sent `[c, b, a]`, and the workflow got `[a, b, c]`.
And a final linked set that began as `[name, price]` stayed so when any client gave `[price, name]`.

**Cause.** The worker's check of exact arguments ignored the order of every set and map. And it did not fill a collection that `equals` the given one.

**Fix.** An exact call aborts if a linked set or map is reordered, and each of its keys is the very object that the call gave. A final linked set or map that differs only in order is filled, unless it is a constant. That goes by `CompilerRelease.V0_3_1`.

| rejected | why |
| --- | --- |
| Compare the order of every linked set and map. | `new LinkedHashMap<>(DEFAULTS)` over a `Map.of` has another order in each JVM, so ordinary calls would abort now and then. |
| Restore the order on the worker. | A client could then undo a constructor's sorting. |
| Make the object twice, and accept an order that is stable. | A constructor may use entities. |

**What is left.** A key that is a number, an enum, a time or an entity may be both a default and the call's own object, so its order is not checked. Nor is that of keys which the constructor copies. `ClientValuesTest.knownIssueASetOfNumbersThatItsConstructorReordersIsReorderedAgain` shows it.

**Tests.** In `ClientValuesTest`, `aLinkedSetOrMapIsNotReorderedAgain` and `aSetThatHasTheGivenElementsAlreadyGetsTheirOrderUnlessItIsAConstant` fail without the fix. `aLinkedMapMayBeginWithDefaultsFromAHashTable` guards against a stricter one.

**Cost.** One more hash for each part of an exact argument. It was not timed.
