# An initialiser that could not be read was taken for none

**Found by** an independent test of the fixes of deploys, `third-6` and `third-7`. Earlier fixes of initialisers caused both.

**How it showed.** A `finally` inside a `try` left a new field null in stored objects. So did any assignment after a call in a `try`. Branches with `new BigDecimal(0.1)` and `new BigDecimal("0.1")` passed for one assignment.
The new test found three more silent nulls: an inner class's `limit = usual` from its enclosing object, which javac reads from a parameter; an assignment in a method such as `reset()`; and one in a loop.

**Cause.** One slice answered two questions: whether there is an initialiser, and what its code is. Whenever a handler made the slice grow to a block with a parameter in it, the first answer became "no". And code was compared without descriptors or the targets of jumps.

**Fix.** `FirstAssignment` answers the first question as if nothing threw. There is no initialiser only if a normal path skips the assignment, or a declared parameter decides the value before it is assigned.
Everything else gets its value or refuses the deploy, so a gap in the reading of handlers now costs a refusal. Three earlier fixes had each refined which handlers are followed, and left the default as it was.

**Test.** `ConstructorAssignmentsTest`, of which 16 cases failed before.

**Cost.** `try { parse(s); valid = true; } catch ...` needs `--leave-empty`, since nothing shows whether a stored object's parse had failed. A method that assigns the field only through another method is not followed. No format changes.
