# A stored object changed under past orders

**Found by** an independent test of edits to stored classes, `edits-5`. The price of a stored `data object` went from 1000 to 2500 in an accepted deploy.

**Cause.** The review compared only the statics with a plainly named getter. Kotlin mangles the getter of a value class or an `internal` property, and makes none for a private one. A companion's statics are in another class.

**Fix.** Kotlin's metadata says which classes are objects, and `SingletonProperties` gives all their statics. They are compared as an enum constant's fields are.

**Test.** The cells `object ...` and `... companion ...` of `KotlinEditsTest`.

**Cost.** A `const` of a stored object can no longer be edited. One at the top of the file can. No format changes.
