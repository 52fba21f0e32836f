# Unedited sources, and an edit of an inner class, were refused

**Found by** an independent test from a user's side, `user-10` and `user-11`.

**How it showed.** Stored comparators counted as changed when Maven compiled the same sources for release 17. A stored inner class could never begin to read its entity.

**Cause.** From release 18 on, javac leaves out an unused `this$0`. The release also decides the check of that object for null, and the exception of an exhaustive switch.

**Fix.** A stored class's digest leaves those out (`ReleaseIdioms`). `this$0` may come and go, but may be read only if every version that stored the class had it. The compiler adds it to an entity's inner classes.
Compiling a project for its pom's release was rejected. The first deploy after an upgrade must have the same class files, and it would have changed them.

**Tests.** `InnerClassesTest`, of which all six failed before.

**Cost.** Each such inner object stores a reference to its entity, as it always has under release 17. So it is a little larger, and that entity's class can no longer become `Deletable`.
The edit stays refused for objects that 0.3.0 stored, for a class with a superclass or a subclass, and if the outer object is no entity.
The digests of hash codes and searches still depend on the release, since changing them would refuse the first deploy after an upgrade. The jar has a new resource.
