# A stored range blocked every deploy that used no index

**Found by** the author of [page 158](../158-attempts-on-indexes-and-each.md), who left it open.

**How it showed.** An `Index.Range` lay in a field of type `Object`. The refusal said to keep that class, which is not the user's. An `Index` and a `Page` did the same.

**Cause.** The compiler keeps the user's classes that fit a stored field, but copied these three only into code that names them.

**Fix.** It keeps them too if a stored field may hold any object.

**Test.** `IndexDeploysTest.soDoesAHandleThatIsStoredAsAnObject`.

**Cost.** Three more classes in such a jar. No format changes.
