# P11, P13: long waits on a cold cluster under heavy conflict

**How it showed.** In [the checks of the promises](../docs/results/promise-checks/README.md), 48 clients posted 600 calls each to five cold workers, with no fault. Walks, which find each key in the last
entity, waited 33 to 37 s, plain checkouts 28 to 31 s, and once no client was answered for 6 s. 0.2.0 did the same.

**Cause.** The workers' counters showed three.

1. A busy object can be reserved only between batches, and batches follow each other at once. So an overdue request took a whole batch for each key that it found, and a turn went on for up to 1,000 fetches.
   All that while a hot object stayed reserved. Its writers were blocked, each block counted as a strike, and so they became overdue too. One request was deferred for 38 s.
2. After 8 s the rest of each post was handed back, though it was getting its turns. A post is answered as a whole, so its client learnt that only when its slowest walk had ended, up to 22 s later, and then began again.
3. Cold batches are so small that one post's turn fills a worker's share. A single call waited for a batch for each post, which was longer than its client did.

**Fix.**

1. The worker that has the reservations holds the next batch back while it fetches, and owners answer at once until a batch has its order. It starts requests for as long as the last batch took, and gives the last one
   as long again. So most turns fit one pause and block nobody. For a queue of requests that find their keys one by one, owners also send their busy objects of that class, unreserved, which saves most round trips.
   A request may rest on those once as the first of a turn, so it is still sure to end.
2. The 8 s count from a post's last turn.
3. When not every client's turn fits a batch, single calls go first, for up to a quarter of it.

**Test.** `LongRequestsTest.overdueRequestsDoNotTakeABatchForEachOfTheirKeys`, which took 81 batches and takes 23, the test after it, and three in `AdmissionQueueTest`.

**Cost.** While requests are overdue, batches pause for up to half of the time, and for at most four times `budgetMillis` at once.
