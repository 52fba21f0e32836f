# A deploy added a comparator, and did not say that it could not be undone

**Found by** the author of [page 104](../104-deploys-that-cannot-be-undone.md), who left it open.

**How it showed.** A method began to store `new TreeSet<>(by)`. The deploy gave no warning, and the way back was refused.

**Cause.** What may be stored was judged by declared types, and none names a collection's comparator.

**Fix.** The compiler follows functions to where a sorted collection is made, by the value-flow graph (`FindCollectionComparators`). Counting every comparator would warn of each edit to a `sorted(...)`.

**Test.** `ReversibilityTest.soIsOneThatIsMadeElsewhere`.

**Cost.** The warning also names the comparator of a sorted collection that is never stored. A jar has one more entry, `META-INF/baton/collection-comparators`.
