# A consumer missed a restore, and other finds in the shop's commands

**Found by** [an independent test of the shop](../results/test-of-the-shop.md), and by reading. None was in a release.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| After a restore, a running `baton consume` left records unapplied until their partition had a new one | Only the answer to a call showed the stored offset | An idle partition asks every ten seconds | `ConsumeTest`, `LaneTest` |
| Kestrel's revenue report left out sales by card | It read only `Order` | It also reads `CardOrder` and paid `CardSale`s | `SyncTest` |
| A field that a consumer's class lacked failed the record | Records were read as strictly as arguments | It is skipped before the call is logged, as a webhook's is | `RecordsTest`, `ConsumeTest` |
| `baton sync` ended if its first read of the log failed | That was taken for a wrong flag | It waits, as a worker does, and names the flags to check | `SyncTest` |
| After a restore, a history blamed `keepFeedSeconds` | A restored log also lacks earlier input | The note names both causes. It does not tell them apart | `HistoryTest` |
| One signed-in user could take all of a worker's places for watches | There was one bound for all clients | A user may have 100 at a worker | `SignInTest` |

## Asking for an offset without storing a reply each time

A consumer is a writing workflow, so each call's reply is stored, by default for good. A new ID every ten seconds would store 8,640 replies a day for each idle partition.
So the query keeps one ID for as long as the partition is idle. A repeat gets the first reply, and stores nothing. That reply is stale only after a restore to before the partition's last call, and such a restore has dropped the reply too, so the query runs anew.

A watch would need a second, read-only workflow in each application. Asking for the cluster's identity would need the admin token.
