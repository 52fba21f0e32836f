# Partly open: a post of calls with thousands of long keys slows everybody

**How it showed.** With a call token alone, and on a very busy host, two small posts to the `loops` example kept other clients waiting for 12 to 40 s. The longest waits came with other attacks running too.
We then sent each by itself to a new cluster of six nodes on three cores, beside a client that sends 50 checkouts a second on 32 connections. Its waits count from when a call was due. Each row is one run.

| one post of | the other client waited | the posting worker sent | a failover |
| --- | --- | --- | --- |
| 30 `Payroll.hire`, each of 20,000 keys of 1 KB | 11.6 s | 242 MB in 12 s | yes |
| the same, with the fix | 4.7 s | 44 MB in 9 s | yes |
| 100 `Payroll.run`, each with a reply of 12 MB (before the fix) | 13.1 s | 679 MB in 30 s | no |

**Cause.** There are three.

1. A rehearsal guesses all its keys, and asked their owners for all of them, although most rehearsals have room for only half a megabyte. So twenty at once each sent 13 MB, from the engine's thread and on the links that rounds use.
2. The guesses themselves allocate 20 MB for each call. A collection of over a second then [costs a failover](large-allocations-pause-a-worker.md), as it still does.
3. A batch takes its first rehearsed result whole, whatever its size, or that request could never end. Checking, lending and logging 12 MB has no time budget, and the rehearsals also take processors.
   The other workers answered each call within 2.2 s, and in 0.6 s on average. That was too slow for 32 connections, so the rest of the 13 s was the client's own backlog.

**Fix.** For the first, a question to an owner ends once it is larger than the answer may be. It always has the key that is needed next. For keys of under about 200 bytes the answer is the same as before.
None was tried for the third. To ration such results would delay ordinary long posts, as [an earlier rule](K51-batches-shrink-for-nothing.md) did, and to split one would change the log's format.

**Test.** In `HostileBatchesTest`, `aSmallRehearsalAsksForNoMoreKeysThanItHasRoomFor` sent 2.2 MB before the first rehearsal ended, and sends 0.8 MB.
`knownIssueOneLargeResultGoesIntoABatchWhole` shows the third cause. The waits themselves need real processors, and have no test.

**Cost.** A request with thousands of long keys may need more round trips.
