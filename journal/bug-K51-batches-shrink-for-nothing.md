# K51: batches shrank although their time did not depend on their size

**How it showed.** In `run.py brief` on two cores that other work was starving, no post was answered for 44 s after a cold worker joined. Each batch took 0.3 to 2 s, and their size fell from 512 requests to 18.

**Cause.** `SubBatchLimit` shrank by a quarter whenever any worker had overrun a time budget. Those are measured on the wall clock, so they include waits for a processor.
In a second such run we printed each batch's size, its use of the budgets, and how many requests had found no room. The first five cold batches lost most of theirs, and were right to shrink.
After that the use of time varied between about 30% and 170% at any size from 20 to 500, and many of the overruns cost no request.

**Fix.** Up to `firstSubBatchSize`, the limit shrinks for time only if over a quarter of the sub-batch found no room, and it grows if none did. Larger batches, and those that use over half their memory, are sized as before.

**Test.** `SubBatchLimitTest`. In one starved run of `brief` before the fix, a tenth of the slow batches had at most 35 requests, and in one after it 213. Neither was run to its end, the host's load differed,
and the second still had 42 s without an answer as it began. So the fix is not shown to keep `brief` within its limit there.

**Cost.** Where only a few costly requests fit a batch, up to a quarter of each sub-batch is now started in vain.

**What is left.** Nothing makes up for the lack of processors. A post is answered as a whole, and all posts take turns, so a cold and starved cluster answers none until it is nearly through its backlog.
