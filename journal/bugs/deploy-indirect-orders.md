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

**A dependency's code was not seen.** Its classes had no digests of their callbacks, so a new version of a library could change a key function or a key's `toString`, and the set lost its elements. They have them now.
With `new TreeSet<>(Ordering.natural())`, or Guava's `ImmutableSortedSet`, even an edit to the application's own `compareTo` passed: the source named only `Ordering`, and the other had no source.
Every stored comparator now counts if a source names a comparator class that makes others, or if a stored collection of another class is sorted or holds a comparator.
That alone refused a new use of `Ordering` anywhere in the application, so the narrow digest takes a call of a library's abstract comparator for a callback, and leaves out abstract methods.
`LibraryOrdersTest` shows these. Over a jar of 0.2.0, a key function in a constant was missed too (`aKeyFunctionInAConstantIsSeenOverAJarOf020`).

**If 0.2.0 compiled both jars,** neither lists callbacks, and the deploy passed. With a stored collection that may run the application's code to compare, it is now refused if any method has changed that overrides one of the JDK's,
or what that calls, or a stored name, or the order of an enum. The refusal says to deploy the source. `oneJarOf020DoesNotChangeWhatAComparatorOfAnotherCallsBack` shows it.
Between real jars of 0.2.0, 34 such edits were refused, and a harmless edit to each was accepted.

**A comparator that the comparing code does not make was missed.** With `static final Comparator<K> C = By.INSTANCE.reversed()`, where `By` is an enum, an edit to `By.compare` passed and the set lost its elements.
So did one to an enum that is a key function in a constant, or to a comparator in a key's field. The digest followed only objects that it saw made. These are callbacks now
(`StoredValuesTest.aComparatorThatAKeyUsesButDoesNotMakeKeepsItsOrder`). Guava's `MinMaxPriorityQueue` holds its comparator one object deeper, and an enum's constant with a body was skipped between jars of 0.2.0. Both count now.

**A rollback to a jar of 0.2.0 was refused** if a key function was in a constant, of which that jar has no digest. The function's code decides now (`aJarOf020MayReplaceOneWhoseKeyFunctionIsAConstant`).
Code whose wide digest is the same is the same too, so a change in how the compiler computes the narrow one refuses nothing.

**A library's hash table is stored as it lies,** while the JDK's are filled again as they are read. After an edit to a key's `hashCode`, a new component in a record, or a renamed constant, Guava's `ImmutableSet`, `ImmutableMap` and `HashBiMap` no longer found their keys.
`HashChanges` refuses that, for a stored set or map of the application or a dependency that has an array (`aKeyKeepsItsHashCodeInAHashTableThatIsStoredAsItLies`). It goes by the field's first type argument, and by all of them for a `BiMap`, a `SetMultimap` or a `Table`.

**Two such keys were still lost:** one in a generic class's `Set<T>`, and one whose `hashCode` reads an ordinal that a new constant moved. The fields of a generic class are now read with the arguments of each field that holds it, and such an ordinal counts (`soItDoesInAGenericHolderAndIfItHashesAnOrdinal`).
A first version also refused a new component in the values of Guava's `ImmutableListMultimap`, because of its cached inverse, so a library's transient fields are skipped.

`anOrderIsTheSameThoughAnOlderCompilerGaveItAnotherNarrowDigest`, `aCollectionKeepsItsOrderThoughItsComparatorLiesOneObjectDeeper` and `oneJarOf020DoesNotChangeTheBodyOfAConstantThatAnotherComparesWith` show the rules above for narrow digests, `MinMaxPriorityQueue` and constants with bodies.

**A table whose keys no type names was missed:** in a field of the type `Object`, behind a generic interface, in a transient field of a generic class, or in a generic class that another holds twice with different arguments. So were the values of a `BiMap` in a field of the type `Map`.
Once a library's table is stored, every stored class now counts as a key if a field may hold a table or a generic class that its type does not name. The libraries' own classes have such fields, and are left out. A jar does not say which those are, so we take any package that has a stored table and no entity.
A `Map`'s values count once a `BiMap` is stored. In a class that is no collection, an array counts as a table if the class asks for a hash code other than to compute its own.
The tests are `aKeyKeepsItsHashCodeInAFieldWhoseTypeDoesNotNameIt`, `aKeyKeepsItsHashCodeBehindAnInterfaceAndAsTheValueOfABiMap` and `aKeyKeepsItsHashCodeInATableThatIsNoCollection`.

**Those rules refused two ordinary deploys.** A `switch` on a string asks for its hash code, so a record in that entity's array could get no new component. A string's or a number's hash code no longer counts (`anArrayIsNoTableForTheHashCodeOfAStringOrANumber`).
And a first use of `ImmutableMap.of` was said to change the hash code of a stored `ImmutableList`, once that counted as a key, because the code that it may call had grown. The hash code of a library's collection or entry follows from its elements, so its own code is no longer compared (`aLibrarysSetKeepsItsHashCodeThoughMoreOfTheLibraryIsUsed`).
An edit to the `hashCode` of such a collection, in a package that we take for a library's, is therefore missed.

**The review followed every path through generic classes that hold each other.** With seven of them it took a second, and with nine it had not ended after half a minute. Each type is now opened once for a field (`genericClassesThatHoldEachOtherAreReviewed`).

## What is still missed

The rule for classes that are no collections needs an array of the keys in the class that hashes them. It does not see a Bloom filter, a list of buckets, or a table that leaves the hashing to another class (`knownIssueAKeyKeepsItsHashCodeInANumberThatWasComputedFromIt`).
We tried to count every stored class as soon as one with stored fields asks for a hash code. That refused a new component in the values of a plain `HashMap`, because its entity took a shard from a string's hash code.
And it still accepted a new hash code for the keys of a Bloom filter, whose class is never stored. A stored number does not show what it was computed from, so a deploy would have to refuse a new component in every record, stored or not.
By reading, a table is also missed in an `Object` field of a class that we take for a library's, and in a generic class that holds itself with its arguments swapped.

## What is refused for nothing

The review knows which classes were ever stored, but not which object holds which. So where a comparison goes through a function, a `Comparable` or a library's comparator, an edit to any stored one is refused.
Likewise a field of the type `Set` may hold a library's hash table as soon as any field does.
To tell them apart it would have to search the whole state, as it does for dropped classes. We have not built that: a wrong refusal costs a new class, and a wrong acceptance corrupts data.
The test is `StoredValuesTest.knownIssueAnEditToAFunctionThatNoComparatorHoldsIsAccepted`.
