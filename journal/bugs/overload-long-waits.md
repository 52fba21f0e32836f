# P11, P13: long waits on a cold cluster under heavy conflict

**How it showed.** In [the checks of the promises](../results/promise-checks/README.md), 48 clients posted 600 calls each to five cold workers, with no fault. Walks, which find each key in the last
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

**What is left.** All eight nodes and the clients had four cores of a very busy host, where the check had seven. Each row is one run of the cold spell, and the host's speed varied twofold between them.

| | no client answered | a checkout waited | a walk waited | strikes as blocked |
| --- | --- | --- | --- | --- |
| before | 4.7 s | 36 s | 48 s | 6,700 |
| with the pause and the queue's two changes | 1.0 s | 27 s | 42 s | 34 |
| the same, in the whole plan | 1.2 s | 23 s | 47 s | not counted |
| with a first form of the busy objects, at half the throughput | 1.3 s | 32 s | 53 s | 200 |
| as it is now | not judged | not judged; 99.9% of all requests within 24 s | 47 s | 430 |

So P11 held in each, but **P13 is still broken on four cores.** It was not tried on seven. Cold workers need over 20 s for the first 28,800 calls. A walk through a hot object then goes on to objects that are not busy,
so it needs a round trip for each, one walk after another, and with no free processor a trip takes about 10 ms. `SlowLoansTest.knownIssueLongChains...` shows that.
The whole plan, run before the busy objects were added, also had a walk wait 33 s under warm overload. A run of that spell with them had 29.5 s.

Refusing a post also costs its parsing. In one run, clients that resent at once had 50,000 calls a second refused, and throughput fell to a quarter for 8 s.
A post is now refused unparsed if the queue is full when it arrives, or when a parser gets to it (`HttpConnectionTest`). One that is shed for its likely wait is still parsed first, since that depends on its number of calls.

**The run that was 27% slower than 0.2.0** is not explained. It was one run of each on a shared host, and its other two overloaded spells were within 4% of 0.2.0.
The likeliest fix to blame is that of [recovery-5](recovery-5-abandoned-calls.md), through those refusals. But the same mix was 23% slower flat out too, where nothing should be refused. No comparison was repeated.

## Posts that were shed, and resent at once

**How it showed.** In the check's plan `smoke` on four cores, 48 clients send posts of 1,500 calls to three workers for 3 s, and the spell lasts until all are answered. In its first 3 s about 250 requests a second ran,
where 0.2.0 ran 1,741 and 2,078. A walk waited 38 to 50 s, where it had waited 27 and 29 s. On seven cores it waited 13 s.

**Cause.** The fix of [recovery-5](recovery-5-abandoned-calls.md). Workers that were already behind shed most posts, each after parsing it and with a "retry" for every call, and clients resent them within 0.2 s.
One record has 1,271 such posts, or 1.9 million calls refused, for 53,000 that ran. That took the processors, which the clients share, so the queues drained slowly and the shedding went on. 0.2.0 refused no post in that way.

**Fix.** A post of over 128 calls that is shed hears so after `maxQueueMillis`, or once the queue is empty or the worker retires. Single calls, short posts and a full queue are refused at once, as before.

**Test.** `AdmissionQueueTest.aLongPostThatIsShedHearsSoOnlyAfterAPause`, and the test after it.

**Cost.** Such a client tries another worker up to 2 s later, and its post counts against the memory for requests meanwhile.

These are all the runs of that spell alone, in their order, on the same four cores. The host has 32, and its load average was between 44 and 84.

| | posts shed | ran in the first 8 s | a checkout waited | a walk waited |
| --- | --- | --- | --- | --- |
| without the pause | 1,243 | 2,437 | 40 s | 47 s |
| with it | 231 | 7,119 | 25 s | 35 s |
| 0.2.0 | 0 | 21,226 | 24 s | 25 s |
| with it | 234 | 13,220 | 22 s | 30 s |
| without | 116 | 19,322 | 17 s | 25 s |
| with it | 188 | 15,298 | 20 s | 26 s |
| without | 1,113 | 4,565 | 33 s | 38 s |
| with it | 260 | 9,384 | 27 s | 39 s |

**What is left.** Without the pause, two runs of three fell into the cycle, and the third was the best of all. With it none did, but the start is still slower than that of 0.2.0, and **P13 was still broken in two runs of four.**
Checkouts now wait about as long as they did, and walks longer. The pause of batches for overdue requests may be why. It was not measured by itself.

**A bug of that fix.** A refusal that is put off keeps its post, which the server's budget counts only while its connection is open. So clients that hung up could have a worker keep all that it parsed in `maxQueueMillis`.
Such a refusal is now given at the next tick (`SheddingTest.thePostIsLetGoOnceItsConnectionHasClosed`).

## A wider window while round trips are slow

This attempt failed, and is not in the product. The check's plan `cold` with seed 70815 ran on four cores of a host whose load average was 60 to 190.
A batch got its positions after 200 to 450 ms, so every request exceeded the window's target, and the window shrank to its least size.
The cluster then ran 100 to 250 requests a second, and later 1,500 with about as many batches. Posts got their answers or a "retry" within 31 s, but their retries came too late.

| the least window | a long request waited | no client was answered for |
| --- | --- | --- |
| allowed | 30 s | 5 s |
| 32, as it is | 68, 53, 64 and 37 s | 1.1, 3.9, 3.9 and 2.9 s |
| 512 | 38 s | 3.9 s |
| up to 512, by the time that positions take | 75 s | 4.1 s |
| up to 512, by the time that commits take | 58, 59 and 61 s | 2.7, **8.0 and 7.3 s** |

In the fourth row one worker kept a narrow window, and ran a fifth as much as the others. It was probably the leader, which gets its positions with no round trip.
The last option ran about three times as many requests in the first 15 s, but did not reliably end sooner. Twice it also caused [the silence](../266-wide-requests-and-cold-starts.md#a-cold-cluster-that-is-short-of-processors) that the narrow window had cured.

In the simulator, where processors are never short, it did help. The backlog of `SlowLoansTest.knownIssueABacklogWaitsLongWhereRoundTripsExceedTheWindowsTarget` ended in time, and the mean wait of `knownIssueRequestsThatShareFewColdObjectsThrash` fell from 7.3 to 1.6 s.
So it is worth another try on quiet cores, together with a way for single calls to pass the wider window's queue.
