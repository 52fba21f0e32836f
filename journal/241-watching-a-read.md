# Watching a read

`bin/baton dev sdk/typescript/test/application`, and then `benchmarks/watchers.py 2000 1`.

## The problem

A live seat map needed the feed, which has every reply and change. In one trial it delivered 220,000 lines, of which 12 were wanted.

## Options

| option | |
| --- | --- |
| Each client polls. | Every poll is a request and a whole reply, whether or not anything has changed. Not measured. |
| The engine records what a read touched, and its owners report changes. | It is quickest, and free while nothing changes. But it adds work to every commit in both schedulers, must survive changes of generation, and misses a result that depends on the time. Not built. |
| The worker repeats each distinct read, and sends the results that differ. | It needs nothing of the engine, so a watch is as right as a read. **Chosen.** |

A watcher has a digest of its last result, and no queue. One that is still taking an event is skipped, and catches up at a later read.

## Numbers

The worker and the Python clients shared two cores of a heavily loaded host. A counter changed 20 times a second. Each delay runs from sending an addition until a watcher shows it. There were three alternating runs of each row.

| watchers | distinct reads | reads a second | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 1 | 1 | 10 | 68, 59, 58 | 171, 112, 112 |
| 2,000 | 1 | 10 | 146, 142, 126 | 327, 317, 244 |
| 2,000 | 2,000 | 2,511 to 2,523 | 408, 415, 406 | 809, 820, 797 |

The last row is at the bound on reads, and so also shows what sharing gains. One watch keeps an idle `baton dev` writing about 3 KB a second, since reads wait for manifests.
The cost to checkouts on a full cluster was not measured.

## Wrong guesses

- A newcomer cannot be given the shared read's last result, which may be older than its own write. So each watch begins with a read of its own, which may in turn overtake the shared one.
- The feed asks only whether its token is still good. A watch must also end when the token stays but its list is cut.
- Reads take positions, so an unchanged position cannot be used to skip a read on an idle cluster.
