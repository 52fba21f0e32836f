# A companion's constant counted as part of a hash code

**Found by** an independent test of the deploy's review, `reviews-5`. [Comparing the properties of objects](edits-5-kotlin-object-changes.md) caused it.

**How it showed.** An edit to a `const` was refused as a change of `hashCode`, or of a search, which only called another function of that companion.

**Cause.** Such a call reads the static `Companion`, and the review compared that with all its properties, as it does for a stored one.

**Fix.** The comparison of code leaves a singleton's properties out. Each is a static, so it is compared in its own right if the code reads it.

**Tests.** The cells `companion's ...` of `KotlinEditsTest`. The two that are fine failed before, and the other two show that a property which is used still counts.

**Cost.** None, and no format changes.
