# A worker that starts early, and a store that cannot be opened

```sh
mvn -pl runtime/server,verification/simulator -am test -Dtest='EmptyDiskTest,CacheFolderTest,LargeRecordsTest'
```

## The problem

Five workers with 600 MB of state restarted on whole disks, behind links of 100 Mbit/s, and one was a few seconds ahead. It waited 2 s for the others, took every partition,
and planned no join until it had fetched them all. Nobody was answered for 51 and 55 s, against 2 to 4 s when all start together. With disks of 800 MB it filled its disk instead, and then stopped at every start.

| option | result |
| --- | --- |
| Wait 60 s for the last members | Passed, but only moves the limit, and makes every real loss cost that minute. |
| Wait in proportion to the state | Not built. It is a guess at the speed of a link, and fetches nothing meanwhile. |
| **Begin to fetch, and plan again when a worker arrives** | 2.8 s in one run, through two further generations. |

Until every member is restored, the leader asks the members what their disks hold whenever another worker applies. If the applicant has a partition that its owner lacks, the leader hands over to a new roster at once.
Nothing has run yet, so nothing must drain. Three further rules were needed:

- A restore is dropped once under half of what it fetches is still owned. Otherwise the partitions that needed only a delta would wait behind it.
- The standby is a second disk that has the partition. Before, it was the former owner, which would have fetched everything after all.
- An owner with over its share swaps roles with its standbys. Otherwise the first workers own two shares each, and the rebalancing fetches from the log.

## A full disk

Erasing and compacting both append, so a full store cannot make room. A reserve file would allow that, but only up to its own size.
So a store that has failed to write leaves a mark, and the next start empties it if under 64 MB are free once it is open. An operator who has made room keeps the store.
The records that guard against a lost log outlast the emptying, as they do after damage.

The early worker still stops once if it fills its disk before the others arrive. In one run it then came back with 180 MB, from 767.

## Large entities

A worker of 512 MB that had stored 900 MB in entities of 32 kB ran out of memory at every start. Each of eight threads replaced its buffer only when that was nearly full,
and a large entry doubled it first. A buffer is now replaced once it holds 30 kB.
