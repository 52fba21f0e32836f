# A deploy could change the order of a stored sorted collection through a callback

**How it showed.** A set was made by `new TreeSet<>(by(Order::rank))`, where `by` passes its function to `Comparator.comparingLong`. A deploy edited `rank`, printed nothing, and the set no longer found its own elements.
So it was with a key function that is a class or a variable, with `comparing(Object::toString)`, and with a key whose type is a variable, as in `Map.Entry.comparingByValue()`.
A set that one version made and only a later one filled was never checked at all.

**Cause.** The digest of a comparison followed only calls that name one of the application's classes, and knew a key function only if it was a lambda just before `comparing`.
Each version listed only the collections that its own code makes.

**Fix.** Where a comparison goes through one of the JDK's types, its digest notes a `Callback`, and each class has a digest of its own part in that. The review compares those of the classes that have been stored.
A comparator that reads a class's name or a constant's identity hash makes a rename count as a change.
A logged jar takes over the natural orders that the version before it made.

**Test.** `StoredValuesTest.anEditToWhatAComparatorCallsBackIsRefused` and `aSortedSetKeepsItsOrderForKeysThatOnlyALaterVersionStored`.

**Cost.** With such a comparator, an edit to another stored function or natural order is refused too, since the review cannot tell which one the comparator holds.

**A jar of 0.2.0 has no callbacks,** so at first the deploy over it did not see these edits. It now takes them from the new jar, where the same code has the same ones, and compares the compiled code of each with all that it calls (`CodeOutline`).
If the new code no longer makes the collection, any stored function is in doubt. That can refuse a harmless edit, so the refusal says to deploy the unchanged source first, which is recognised by the digest of its class files.
`anEditToWhatAComparatorCallsBackIsRefused` shows it. Over real jars of 0.2.0, ten such edits were refused, of which five had passed, and a harmless edit to each was accepted.

**Libraries' comparators refused harmless deploys.** With a stored `TreeSet(compareBy { ... })` or `compareValuesBy` of Kotlin, or a `ComparisonChain` of Guava, a new `Comparable` class was refused, and in Kotlin so was an edit to an unrelated lambda.
The digest counted every class that a call of `Comparable` or of a library's function could mean. Those calls are now callbacks in a second, narrow digest. The wide one stays for comparisons with the jars of 0.2.0, and is handed on while the narrow one is the same.
`StoredValuesTest.aNewComparableClassChangesNoStoredOrder` shows it. The first deploy over such a jar of 0.2.0 has only the wide digest, and may need the unchanged source first.
