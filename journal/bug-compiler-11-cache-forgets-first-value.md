# compiler-11: a cache that was filled through a copy forgot its first value

**How it showed.** `if (locked == null) locked = price;` first ran on a getter's copy. After the price rose, it gave the new price, where plain Java gives the old.

**Cause.** `RecomputeCaches` skipped the write on any frozen object. That is right only if computing the value again gives the same, and a borrowed object may change.

**Fix.** `StaleCaches` finds the user's caches whose inputs are changed by code that does not clear them. For those, the write to a borrowed object goes ahead:
the owner stores the value, and on a copy the request aborts. Views, caches that are cleared, and caches of what never changes work as before.

`FieldChanges` follows a collection from its field through getters, parameters, method references, views and elements. Where a class does clear its cache, a change
by a private method or to another object counts if some workflow reaches it and nothing that clears. In a library only a plain setter counts, since its
caches are mostly views, which must go on working.

**Still open.** It is not a proof. It misses what a library changes in other ways, a collection that is changed through a second field or in a lambda that the JDK hands it to,
and a workflow that clears the cache on only some of its paths. The exact cure is to fill the original's cache too, which would make a getter's caller a writer.

**Test.** `values/caches` and `values/caches-of-what-changes-elsewhere` in the construct suite, and `LibrariesTest`, which also shows what is open.

**Cost.** Such a request aborts even if the input would never have changed afterwards.
