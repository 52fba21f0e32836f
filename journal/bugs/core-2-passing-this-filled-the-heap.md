# core-2: passing `this` to a busy entity filled the heap

**Found by** an independent test of the core scheduler, `core-2`.

**How it showed.** Each call made a meter of 24 KB, which did `grid.add(this)`. After about 25,000 calls the grid's host ran out of memory.

**Cause.** `this` is the instance that has the state, and a local call passes a reference as it is. The host kept the grid decoded, and with it every meter's state, which nothing counted.
A lane of a replay would have done the same.

**Fix.** The compiler puts a stub in the place of `this` wherever that is not the receiver of a field or of the entity's own method (`StubEscapingThis`).
So the instance with the state is in no value at all, whoever runs the code: a host, an owner or either kind of replay.
A `subList` of an immutable list likewise kept its whole list alive, so it is now copied when it passes between entities.

| option | why not |
| --- | --- |
| Swap in a stub when a value passes between entities | A gate does not look at an argument whose type is an entity, and a record or a `List.of` would have to be rebuilt |
| Clear the fields of an instance that leaves its worker | It would also mend old jars. But each actor would have to do it, and one that did it too early would give wrong answers |

**Test.** `EscapingStateTest`, with fifteen ways out.

**Cost.** One small object for each use of `this` as a value. A passed `subList` is charged like any copy. A jar of 0.3.0 keeps the bug until it is deployed again.
