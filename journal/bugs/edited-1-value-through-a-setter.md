# A new field stayed empty if a method filled it through another

**Found by** an independent test of the fixes of deploys, for a `lateinit` property. `edited-1`, from the next such test, showed it in Java.

**How it showed.** The constructor called `reset()`, which gave the new field its value through a setter or a second method. The deploy passed, and stored objects had null. So they did after `init(name, "EUR")`. A harmless `setNote(null)` was refused.

**Cause.** `FirstAssignment` looked only one call deep, and took all the arguments of a call together.

**Fix.** It follows the object's own methods to any depth, and a setter's value back to the argument that gives it. Such a field needs `--leave-empty` unless that value is zero or null, or comes from a parameter.

**Test.** `ConstructorAssignmentsTest`, and the cell of `KotlinEditsTest` with that property.

**What is left.** Only calls on `this`, of methods of the same class, are followed. A static `init(this)` and a chain such as `name(s).limit(3)` still count as no initialiser, which `ConstructorAssignmentsTest` shows.

**Cost.** No format changes.
