# `==` was true of a string and a new one that equals it

**How it showed.** `s == new String(s)` was true. Java says that `new` and a concatenation make another object.

**Cause.** A string has no field for a mark, and a hop or a snapshot copies it. So `Identity.same` takes equal strings and boxes for one.

**Fix.** `FreshComparisons` makes the test false where the method itself has made one operand, and the other is a parameter, a literal or made elsewhere in it.
The other may be anything, if the new one has not been passed or stored yet. And a call counts as making a string if its method returns only new ones, and keeps none.

`compareAndSet` and `compareAndExchange` had the same fault, and now fail if they expect such a new string. They cannot abort on every equal string, since `state.compareAndSet("idle", "busy")` is ordinary.
That they take two equal results of `List.of` for one is no bug: those lists are value-based, and Java lets a factory return the same one twice.

**A bug of the fix.** In any method that concatenated strings, `e == other` was false of a caught exception `e`, even if it was the other. The analysis gave that exception no source, and "every source is new" holds of none.
Its handler is now its source.

And such a method did not compile if it compared another entity's field with `==`. The analysis read the field's accessor, which the compiler adds without the sizes of its stack and variables. It now computes those.

**Still open.** A new string that has been passed to another method, or stored, is still the same as any equal one. Boxing is unspecified, so this concerns only strings and `new Integer` and its like.
We tried both ways out in `Identity.same`:

- With the JVM's own `==`, a field that was assigned `"oak"` was the same as that literal in two of the testkit's four modes, and not in the other two. The answer depended on when the entity was last decoded, so a replay would differ.
- Aborting on equal strings, as on a `BigDecimal`, refused that comparison, `state.compareAndSet("idle", "busy")`, and an `equals` with `a == b || a.equals(b)`, which most libraries have.

An exact answer needs a stored identity for every string, and the strings that are stored already have none.

**Test.** `StringIdentityTest`, which also shows what is open.
