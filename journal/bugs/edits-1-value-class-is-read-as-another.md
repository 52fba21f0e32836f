# A value class was read as another type

**Found by** an independent test of edits to stored classes, `edits-1`. A `UInt` of 3,000,000,000 became a `ULong` of 18446744072414584320, and a day in milliseconds a `Duration` of 43 ms.

**Cause.** A field holds a value class as its bare value, and the review compared only the JVM's types.

**Fix.** `KotlinChanges` requires the same value classes around the bare value, at every depth, allowing for `@Renamed`. That holds for the fields of constants too. It also compares the types that the JVM erases altogether: a delegated property's, and the arguments of an unboxed value class.

**Test.** The cells from `UInt to ULong` on, in `KotlinEditsTest`.

**Cost.** Wrapping a `Long` in a value class of the same unit is refused too, since nothing shows that the unit is the same. No format changes.
