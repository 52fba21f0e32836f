# An index changed its type behind a helper, and a cast could not be removed

**Found by** the developers. Both were known issues.

**How it showed.** With `<V> Index<V> index(String name)`, a deploy from `Integer` to `Long` was accepted, and reads then aborted. And a Kotlin run could not replace `items() as List<Part>` by a list of parts.

**Cause.** The review followed an index only from a call of `Index.named`. An unchecked cast compiles to no instruction, so the variable seemed to hold items.

**Fix.** A helper that passes its name on counts as `Index.named`. A value that Kotlin checks for null as part of a cast has an unknown type.

**Tests.** `IndexDeploysTest.anIndexWhoseNameAHelperPassesOnKeepsItsType`, and one cell of `KotlinEditsTest`. Both failed before.

**What is left.** A helper that computes the name, and a cast to a nullable type.

**Cost.** A real change of type behind such a cast is not seen.
