# Long chains through a hot object collapsed when their queue was split

```sh
mvn -pl verification/conformance -am test -Dtest='SlowLoansTest,LongRequestsTest' -Dbaton.long=true
```

**Found by** `SlowLoansTest`, once it was run on many seeds. [The first trace](../340-cohorts.md#long-chains-still-collapse) is with the cohorts.

**How it showed.** 6,000 chains of 20 links through one hot object mostly took 2 s of simulated time. In about one seed of ten they took from 30 s to over two minutes.

**Cause.** We printed the states of each host's requests every 400 ms.

1. The hot object had moved, with nearly all of its queue. On the old host stayed one overdue request, which may not move, and ten that it barred.
   Those kept some 500 objects that their scouts had guessed. Four chains in ten met one of them, and so left their cohort.
2. A barred chain lets go of all other objects, and so of its ID's record. A dry run did not look for that. So each such member cost its cohort a round trip: 527 in one seed, where 60 are usual.
3. In `LongRequestsTest`, five chains among busy objects each gained one link from a cohort, since that waits for no other holder. They went through a dozen cohorts, and the pauses between them.

**Fix.**

1. A request that loses its first object is no longer overdue, so it and those that it barred follow the object. The oldest request loses nothing, and `maxMoves` still holds, so every request still ends.
2. A dry run names missing records.
3. A chain that is struck in or after a cohort becomes overdue at once, if fewer than eight requests of its host are overdue or in cohorts.

| option for the first cause | seeds over 30 s | longest wait |
| --- | --- | --- |
| none | 2 of 35 | no answer in 120 s |
| A chain that loses its first object unpins the rest. The barred requests had never run, so they were not known as chains. | 3 of 48 | no answer |
| No pin holds while its request waits for its first object. Two hosts then pulled the hot object and all links to and fro, with 5 million recalls. | 2 of 49 | 103 s |
| That, and the request is no longer overdue. | 0 of 38 | 2.1 s |
| **Only the latter,** with the second fix | **0 of 200** | **2.1 s** |

The second and later rows include the seeds that had collapsed in the first.
With the third fix, the five chains of `LongRequestsTest` are overtaken by 11,814 calls at most in 400 seeds. Before, 7 of 60 seeds exceeded the limit of 12,000.
That margin is thin, since not all of them are known as chains. Counting any request from its fifth run on gave 10,052, and any member that misses twice in one cohort 10,227.
But with those, a chain of 1,000 links in `SchedulerTest` caused 44 and 38 runs without effect, where 18 are allowed.

**Tests.** `SlowLoansTest.longChainsThroughAHotObjectDoNotWaitForEachOthersRoundTrips` and `LongRequestsTest.walksAmongBusyEntitiesAreNotOvertakenForLong` were expected failures. They have the same loads, seeds and limits.

**Cost.** A few chains may bar a hot object sooner than they did, for their own round trips. No format changes.

**What is left.** `LongRequestsTest.knownIssueAWriterMayWaitForAThirdLongRead` has another cause. In the one seed that we traced, the slow host got a copy of the object just as that turned hot, and a read that it had taken on just before the writer kept it.
The third read got its position in the same instant as the writer, and counts since the test takes answers in the order of their positions.
