# A guard for the heap

**Problem.** Three searches for prices had left ways to fill a heap within the limits: matchers, groups in a map of one's own class, and copies that pass between entities.

**Options.** The first three were rejected by reasoning, and not built.

- More prices. To count each matcher or copy as allocated aborts ordinary loops, whose objects are garbage at once.
- An abort by the JVM's count of the thread's allocation. It has the same fault.
- An abort whenever the heap is full. Others' load would then abort a good call for good.
- Chosen: that count only raises a suspicion (`HeapWatch`). It is sampled every 4,096 turns. Under a budget, an eighth of the heap sends the request to a slow host.
  There, a request that has allocated a quarter of the heap (up to two fifths of a small one) is stopped if a collection leaves the heap two thirds full.
  A second collection, after its undo, shows whether it held that share. If so, it gets a logged abort, or moves to a larger worker. If not, it gets a 503.

A replay is never stopped, and the abort is logged as those for `budgetBytes` are, so no format changes.

**Cost.** One comparison for each charge of turns, which was not timed. Such an abort takes two full collections, which on a large heap can cost a failover.
A request that used to succeed with the heap over two thirds full now aborts.
