# Edits to a run were refused for types that its variables never had

**Found by** an independent test of the deploy's review, `reviews-3` and `reviews-4`. [Inferring Kotlin's types](edits-3-user-3-hidden-type-arguments.md) caused both.

**How it showed.** `val x = price().value` could not gain a term, and `items.filterIsInstance<Part>()` could not move into a function. The old type was the wrong one, so declaring the new one did not help.

**Causes.** Reading a value class's property compiles to nothing, so the `Long` counted as a `Cents`. Inference passed through casts, and took a `Comparator<in T>` for a `Comparator<T>`.

**Fix.** A variable is surely of a value class only if the code also passes it on as one. Otherwise it may be either that or the bare value. A value that is tested for a subclass or cast to one says nothing, and nor does a lower bound.

**Still open.** An unchecked cast of a whole list, as in `items as List<Part>`, leaves no trace, so an edit that removes it is refused.
Nothing shows that a run's variable has lost its null or become a `MutableList` (`reviews-10`), or that a local class captures a value class (`reviews-9`). Kotlin records neither, and no fix was built. `KotlinEditsTest` has those two as known issues.

**Tests.** The cells of `kotlin-runs.txt` from `an unwrapped value that gains a term` on. The five that are fine failed before.

**Cost.** A `Long` may become a value class of your own if the run only ever unwraps it, since that compiles as an edit to the number's formula does. A list whose elements the run tests for a subclass as it builds it is not compared. No format changes.
