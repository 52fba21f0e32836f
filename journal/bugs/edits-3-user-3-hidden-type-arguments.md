# A type changed where no signature showed it, and the run was stuck

**Found by** independent tests of edits and of a user's work, `edits-3` and `user-3`. A Kotlin variable went from `List<Long>` to `List<Part>`, and a Java helper
`<A> A call(Effect<A>)` was given another effect. Both deploys were accepted, and each wake of a waiting run threw `ClassCastException`.

**Cause.** A wait's fields take their types from the table of local variables. Kotlin writes no type arguments or value classes there, and a signature with a type variable was dropped.

**Fix.** `VariableTypes` infers those types for each concrete class of runs. It binds the variables of superclasses and of each helper's call. In Kotlin it goes by the signatures of what makes a value,
by what the method puts into a new collection, and by the metadata of a function that returns a value class. A review refuses where both versions' types are known, and do not fit.
A value may be narrower than its variable, so two classes with a supertype of their own in common do fit.

Putting the types in the fields' signatures would have been shorter. But those are compared with every earlier version, so the `Object` in a jar of 0.3.0 would have refused every deploy for good.
Refusing any edit to the code that feeds such a variable would have broken the promise that code may be edited. Neither was built.

**Still open.** Nothing is inferred of a Kotlin collection that only a helper or a lambda fills, or in a jar of 0.3.0 that is replaced with `--edited`.
Nor is the answer type of a pending effect's class compared, if the variable that holds its `Answer` keeps its type.

**Test.** The cells `... in a run` of `KotlinEditsTest`, which also has the known issue, and the two tests `...CannotChangeItsTypeBehind...` of `RunDeploysTest`.

**Cost.** A `List<Any>` that was filled with numbers and is now filled with strings is refused, until a function declares its type. A jar has the new entry `META-INF/baton/inferred-types`.
