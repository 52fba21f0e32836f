# A new property lost its initialiser

**Found by** an independent test of edits to stored classes, `edits-6`. Stored objects got null for `MutableList(3) { 0 }`, zero for `sumOf { }`, and the `catch` of a `try`.

**Cause.** The compiler took the code after the last empty stack for the whole initialiser. Kotlin empties the stack around an inlined body and a `try`, and javac does in a `switch` with a `try`. The rest read a variable, and counted as no initialiser.

**Fix.** `Statements` slices the constructor: the statements that first assign the field, those that write a variable which they read, and those that use one of their objects. The slice is copied with its handlers.
If it uses `this`, the deploy is refused. Kotlin's spilling of `this` to a variable is no use of it. Going back to the load of `this` would have been shorter, but misses an `init` block that builds the value in a variable.

Two more cases were taken for no initialiser, and are now refused: one in Kotlin that reads a parameter, and a new captured variable of a local class in Kotlin. A new `by` among the supertypes now gets its delegate.

**Test.** The cells `initialiser ...` of `KotlinEditsTest`, and `DeployTest.anInitialiserMayBeSeveralStatements`.

**Cost.** A field whose first value is also held by another field needs `--leave-empty`. No format changes.
