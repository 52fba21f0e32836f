# K51: batches shrank although their time did not depend on their size

**How it showed.** In `run.py brief` on two cores that other work was starving, no post was answered for 44 s after a cold worker joined. Each batch took 0.3 to 2 s, and their size fell from 512 requests to 18.

**Cause.** `SubBatchLimit` shrank by a quarter whenever any worker had overrun a time budget. Those are measured on the wall clock, so they include waits for a processor.
In a second such run we printed each batch's size, its use of the budgets, and how many requests had found no room. The first five cold batches lost most of theirs, and were right to shrink.
After that the use of time varied between about 30% and 170% at any size from 20 to 500, and many of the overruns cost no request.

**Fix.** Up to `firstSubBatchSize`, the limit shrinks for time only if over a quarter of the sub-batch found no room, and it grows if none did. Larger batches, and those that use over half their memory, are sized as before.

**Test.** `SubBatchLimitTest`. In one starved run of `brief` before the fix, a tenth of the slow batches had at most 35 requests, and in one after it 213. Neither was run to its end, the host's load differed,
and the second still had 42 s without an answer as it began. So the fix is not shown to keep `brief` within its limit there.

**Cost.** Where only a few costly requests fit a batch, up to a quarter of each sub-batch is now started in vain.

**What is left.** With four busy loops beside it on two cores, a cold cluster's batches now stayed at 180 requests or more. But no post was answered for 35 s at its start, and for 24 s after a kill, while hundreds of requests a second ran.
A post is answered as a whole, and all posts take turns, so none ends until the cluster is nearly through its backlog. A cold worker does not know its rate, so it has accepted more than it should.
That is not only the harness's client giving up after 4 s: `AdmissionQueueTest.knownIssueAWorkerThatIsFarBehindAnswersNoPostUntilNearlyAllAreDone` shows it with clients that wait. Single calls go ahead of posts, and do not wait for the backlog.

**An attempt that was undone.** A worker that was far behind gave up to half of each batch to the post with the fewest calls left. On real processes there were still 28 s without an answer at the start, and 22 s after each of two cold joins.
A post of 250 calls took longer than its client's 4 s even when it went first. The rule also let one client shut out the others: a stream of short posts of large calls took all the bytes of every batch, and a longer post was handed back.
`AdmissionQueueTest.aStreamOfShortPostsDoesNotStarveALongOne` fails with it.
