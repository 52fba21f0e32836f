# The commit, once spools are the default

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --rate 213000,100
```

## What makes an append slow

[The slowest 1% of sales](500-where-the-time-goes-on-one-host.md) waited for slow appends, their own and the one before. We suspected the disk, the log nodes' pauses, the leader's pauses, and the deltas that share a broker.
One run on a quiet host of 32 cores matched each commit to those. Of 2,500 commits, 305 took over 8 ms: 4 in a pause of the leader, 9 in one of a log node, and none during a base.

A spool's append took 3.9, 7.6 and 17.4 ms at the median, p90 and p99. A plain write and sync beside it took 1.0, 3.3 and 9.3, on a disk that took 249 MB/s. So an append looked like three syncs in a row, and it was.
**Kafka syncs the records' file and then two indexes at every append,** and each sync flushes the disk's cache, even for an index that has not changed. [Page 489](489-committing-at-a-majority.md)'s study had tried to skip them on a quiet disk, and seen nothing clear.

These are 50 KB writes on a busy machine, beside about 150 MB/s of other synced writes, in ms:

| | median | p90 | p99 |
| --- | --- | --- | --- |
| append and sync, and sync two mapped files, as Kafka does | 2.2 | 6.0 | 10.1 |
| append and sync | 1.4 | 4.2 | 8.5 |
| the same with `fdatasync` | 1.3 | 4.2 | 9.0 |
| overwrite a file of zeros, and `fdatasync` | 0.7 | 3.3 | 7.2 |

## One sync

| option | |
| --- | --- |
| Turn Kafka's sync off, and sync from a listener | If the listener were ever missing, nothing would be synced |
| A spool of our own, in a ring of zeros | It saves another 0.7 ms, and needs its own transport, guards, epochs and purge. Not built |
| **Replace Kafka's `LocalLog` by a subclass** | If that fails, the node is only slower. It serves every stream, so the disk gets a third of the flushes |

`SingleSyncLog` syncs the indexes once, when the next file begins. Those of the last two files were already made anew at each start.

Each row is **one run** of ten workers on that host, in this order, and only the log nodes differ. Times are in ms.

| | 213,000: hot p50, p99 | cold | from a run to its commit | a spool's append: p50, p90, p99 | the log's µs a sale | alone: hot, cold |
| --- | --- | --- | --- | --- | --- | --- |
| before | 39, 69 | 30, 50 | 10.4 | 3.7, 6.8, 15.1 | 12.9 | 5.6, 8.3 |
| **one sync** | 33, 61 | 26, 51 | 7.6 | 2.1, 3.9, 9.9 | 11.4 | 4.2, 6.7 |
| that, with 32 handler and 16 network threads | 33, 56 | 27, 46 | 7.6 | 2.2, 4.2, 10.1 | 12.1 | 4.9, 7.6 |

The last row was a wrong guess: that appends queue behind deltas inside the broker. Its appends were no quicker, so it was left out.
With one sync, the arcade passed ten faults under load, among them four kinds of blackout, and old, empty and damaged log disks.

## A leader that follows itself

When another worker dies, the leader claims the next generation itself, and then took its own spools over like a stranger.
In a harness with three real log nodes that took 13 to 22 ms as a rule: 7 for a connection, of which 5 were processor time in cold code, 3 for the seal, and 4 to 10 for three round trips of reading. The first time in a process it took 55.

| option | |
| --- | --- |
| Keep connections ready on every worker | It saves half, and costs three idle connections for each worker. Not built |
| Seal and read beside the claim | The old leader may open a spool anew in between. Not built |
| Close the spools before the claim | One more append to three replicas, which takes as long. Not built |
| **Adopt from memory** | The leader has stopped, so nothing needs fencing, and it has all that any spool can hold (`SpoolTail`) |

Its gain in a whole failover was not timed by itself. A leader's own death still pays the whole takeover.

## What stands in the way

| target | reached | the obstacle, and its measurement |
| --- | --- | --- |
| a p99 of 30 ms at 200,000 | 51 cold and 61 hot | The median is already 26 to 33. Of that the commit is 7.6, and the append's p99 is now the disk's own. Travel takes 5.9, positions 4.1, the run 3.1, and about 7 lie outside the scheduler. Those are queues for threads that are 55 to 70% busy, so a sale must cost less first |
| a lone checkout of 4 ms | 4.2 hot and 6.7 cold | The append is 1.0 of it. A cold one [often runs twice](473-the-rest-of-the-serial-path.md) |
| a lone read of 2 ms | not measured | It needs the append and the witness's note, which are two syncs in a row |
| shorter legs on 16 machines | not tried | A turn there is 4 ms, since a message costs the tunnel 140 µs, and the tunnel already takes most of a core. [Shorter turns were slower](256-where-a-sale-waits.md#our-wrong-guesses), so it takes fewer messages, and not another pace |

Several manifests in flight would save the hand-over between two appends, about a millisecond, since a broker serves one request of a connection at a time. Sending to only two spools would save the leader a quarter of its bytes, and give up the quicker two of three.

## A log node's memory

It had been seen to rise by 3 MB a minute, which [page 75](75-smaller-stores.md) took for promoted garbage in a heap that is touched only slowly. To test that, three nodes ran with the whole heap touched at the start (`-Xms1g -XX:+AlwaysPreTouch`), at 4,000 sales a second.
Their memory beyond the heap was 177 to 179 MB after a minute, 190 to 196 after five, and 191 to 198 after ten. So what grew was the heap, which ends at 1 GB, and a node needs about 1.25 GB beside its page cache. That is one short run at a low rate, and nothing was changed.
