# A cache of a `long` did not work in a frozen object

**Found by** the author of [page 152](../152-attempts-on-values-and-text.md), who left it open.

**How it showed.** `if (total == 0) total = ...; return total;` aborted or did not compile on a constant, on a getter's copy and in a read, although the manual allows such a cache.

**Cause.** Only the instructions for an `int` and a reference were recognised.

**Fix.** So are those for a `long` and a `double`.

**Test.** `WideCachesTest`, which also deploys over a value that was stored as an ordinary field.

**Cost.** Such a private transient field is now left out of JSON, like any cache. That goes by the jar, so an old one replays as it ran.

**Still open,** and not attempted: a lazy value that is frozen for good, a cache that clones its own object, and arrays out of removed objects. Each aborts cleanly.
