# The Java client refused unchanged records, and reordered others

**Found by** an independent test of the clients, `forms-1`, `forms-2` and `forms-11`.

**How it showed.** A record that copies nested collections into sets was refused as an argument, and unreadable as a result. So was a result whose constructor removes duplicates through a `HashSet`. 0.3.0 took both.
A record that reverses a linked set or map was reversed again in both directions, silently, as in 0.3.0.

**Cause.** The client checks records by itself, in `Remaking`, which had the mistakes of [the worker's check](exact-1-2-unchanged-arguments-were-refused.md). And a worker's hash tables keep the order of insertion, while the client's do not.

**Fix.** At any depth, the order counts exactly where the record's own collection keeps one. In a result, a component whose elements have only moved is refilled in the worker's order. A read-only one is accepted if a second run of the constructor leaves it alone.
Accepting every stable order would be simpler, but would sort again a list that the workflow had added to.

**What is left.** `List.copyOf(Set.copyOf(names))` may swap two names at each run, just as a reversal does, and is then refused. So is a hash order in a list below a component's top. Both are by reading.

**Tests.** In `ClientValuesTest`: `aRecordMayCopyNestedCollectionsIntoSets`, `aRecordDoesNotReorderALinkedSetOrMapAgain` and `aRecordInAResultMayPassItsElementsThroughAHashTable`.

**Cost.** One more shallow copy of each collection in a record. It was not timed.
