# A default was ignored, and null landed in a type that has none

**Found by** an independent test of edits to stored classes, `edits-2`. A data class gained `val quantity: Int = 1` and a list. Stored lines totalled 0, and `copy()` threw.

**Cause.** The constructor only copies a parameter, and the default is in a synthetic one. The review knew no nullability.

**Fix.** `KotlinDefaults` finds the default's code, which then serves as the initialiser. The review [reads Kotlin's types](../325-kotlin-in-the-review.md). Without `--leave-empty` it refuses a new property that would be null against its type,
and a type or type argument that loses its null. It also refuses `List` to `MutableList`, which the JVM cannot tell apart either.

**Test.** The cells `default ...` and `... null` of `KotlinEditsTest`.

**Cost.** The review does not search the state for nulls, so the flag is needed even if none is stored. That includes a class that is ported from Java. No format changes.
