# The feed showed the insides of some collections

**Found by** an independent test of the feed, `forms-7`.

**How it showed.** A Kotlin list was an array, but `{"@type":"EmptyList"}` while it was `emptyList()`. An `ArrayDeque` showed its ring, in the wrong order. `buildMap`, `ConcurrentHashMap` and their like showed their tables and fields. Exports and `baton inspect` did the same.

**Cause.** Those classes are compiled into the jar, and `StateJson` writes each class in the jar by its fields.

**Fix.** `LibraryCollections` reads their contents from those fields. Their iterators would cover more classes, but may write, as a `buildMap` does when it caches a view.
It goes by `CompilerRelease.V0_3_1`, so that every worker gives the same lines during an upgrade.

**What is left.** A subclass of `ConcurrentHashMap`, and a few views such as the `values` of a `buildMap`, still show their fields, as Guava's collections do.

**Test.** `ExportedFieldsTest.theCollectionsOfKotlinAndForThreadsShowOnlyTheirContents`.

**Cost.** A reader that had learnt those fields must change at the first deploy with 0.3.1.
