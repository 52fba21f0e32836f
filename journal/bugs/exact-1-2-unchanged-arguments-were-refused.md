# Unchanged arguments were refused

**Found by** an independent test of [the worker's check of arguments](third-3-the-worker-checks-arguments.md), `exact-1` and `exact-2`. That check had caused both.

**How it showed.** Two calls of the Java client aborted, which 0.3.0 committed. In one, a constructor copied the collections within a map into sets. In the other, a field was never set, and its setter took null for an empty list.

**Cause.** A set arrives as a list where only a collection is declared, and the check allowed for that only at the top of a field. And the worker called a setter that the client never had.

**Fix.** A fingerprint keeps its parts, so a set matches a list of its elements at any depth. Ignoring every order would be simpler, but would let a reversed list pass. An exact call does not set a null that is in place, which is what leaving the field out does.

A later test found [more such refusals](forms-4-unset-fields-were-refused.md), one of them caused by this fix. `exact-3` has [its own page](exact-3-linked-sets-were-reordered.md).

**Tests.** `ClientValuesTest.aNestedCollectionMayBecomeASetButNotChangeItsOrder` and `aFieldThatWasNeverSetArrivesSo`.

**Cost.** One more small object for each part of an exact argument, while it is made.
