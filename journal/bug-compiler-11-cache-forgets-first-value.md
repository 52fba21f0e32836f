# compiler-11: a cache that was filled through a copy forgot its first value

**How it showed.** `if (locked == null) locked = price;` first ran on a getter's copy. After the price rose, it gave the new price, where plain Java gives the old.

**Cause.** `RecomputeCaches` skipped the write on any frozen object. That is right only if computing the value again gives the same, and a borrowed object may change.

**Fix.** `StaleCaches` finds the user's caches whose inputs are changed by code that does not clear them. For those, the write to a borrowed object goes ahead:
the owner stores the value, and on a copy the request aborts. Views, caches that are cleared, and caches of what never changes work as before.

It is not a proof. It misses a change to a collection that was not read straight from its field, an input that is reached only through the JDK or a library, and,
in a class that does clear its cache, a change by a private method or to another object. It trusts the caches of libraries.

**Test.** `values/caches` in the construct suite.

**Cost.** Such a request aborts even if the input would never have changed afterwards.
