# What storing a sale costs

```sh
benchmarks/store.sh --group 12
```

## The problem

Profiles of the main job gave about 12 µs a sale to the stores and the deltas, where the hardware seemed to allow 3. Whole runs on a busy host were too noisy to judge a change by.
So we recorded one worker's deltas at scale 0.05 and 36,000 sales a second, and took them through the stages of the command above, for eight standbys.
That command itself makes up similar values. A sale changes four keys, in 420 bytes that compress to 119.

Figures are µs of one thread's CPU for a sale, over 923,506 sales, with 300 MB of heap for each index. Old and new ran side by side, three times.

| | before | after | limit, estimated | what is left |
| --- | --- | --- | --- | --- |
| reads, in groups of 12 | 1.70 to 2.06 | 1.25 to 1.45 | 0.4 | dependent misses: overlay, table, slots, record |
| writes to the overlay | 0.17 to 0.19 | 0.15 to 0.18 | 0.1 | |
| packing | 2.20 to 2.45 | 1.58 to 1.76 | 1.3 | Zstandard, 1.2 |
| the owner's store | 2.68 to 3.40 | 1.97 to 2.59 | 0.4 | finding each replaced record, and appending |
| the standby's store | 2.68 to 3.42 | 2.16 to 2.71 | 0.5 | the same, and 0.7 for unpacking |
| **all** | **9.51 to 11.52** | **7.31 to 8.69** | 2.7 | |
| kB allocated | 6.9 | 5.5 | | |

The limits price an overlapped cache miss at 15 ns. By these profiles one costs several times that in this virtual machine. No stored format changed.

## Each change

| change | its own gain, in three runs each |
| --- | --- |
| Search a value for its name eight bytes at a time | Packing: 2.18 to 2.26, then 1.72 to 1.84. |
| Shorten cold changes as they come, without a copy | No time; 417 bytes fewer. |
| Ask an index file only for keys that have no recent slot, once for a record and its order, and mark outdated regions in groups | Within the noise: the standby took 2.98 to 3.03, then 2.72 to 3.23. |
| Keep a table on the heap until it fills half of its share, and not only up to 32,768 slots | Nothing at this size. Doubling the heap, which has the same effect here, gave 9.62 to 11.27, then 7.87 to 9.12. By calculation, ten workers with heaps of 6 GB now need no index files at scale 1. |
| The owner stores its delta from the overlay (`PackedDelta`) | 0.12 to 0.23 less than the standby in the same run, and 855 bytes fewer. |
| A cache of 2,048 decompressed blocks | Reading old orders in the order of their sales: 10.8 to 12.1 µs each, then 1.7 to 2.2. Random reads of a large store gain nothing. |
| Read an ID's date from its bytes, by a table | 77 to 230 ns, then 32 to 57, at least twice in each store. The main job's IDs have no date. |

## Spreading the deltas

Workers already took turns at the log, but a turn was at most 3 ms. So ten deltas of 3.2 MB went out within 30 ms. A program made the appends of 380,000 sales a second
on three real log nodes, which shared four busy cores. These are three runs of 5 s each, in turn.

| the deltas begin within | p99 of a commit, ms | p99 of a delta's append, ms |
| --- | --- | --- |
| 30 ms | 154, 78, 52 | 306, 202, 143 |
| **130 ms** | 86, 51, 44 | 183, 100, 85 |
| 350 ms | 80, 30, 35 | 127, 53, 60 |

A turn may now take 20 ms, which gives the middle row. There the snapshot ends at most about 40 ms later, since the deltas used to wait inside the log.
The last row would add about 200 ms to the input that a failover replays, and to the pause of a deploy.

## What failed, and wrong guesses

- **Not unpacking one's own delta was at first slower:** 3.44 to 3.60 against 2.90 to 3.18. Unpacking leaves the changes in the processor's cache and in order, while the overlay's are a second old and scattered.
  It won only once their misses overlapped.
- **A standby that appends deltas as they are, and indexes them in bulk,** was not built. A failover must first index the backlog, so that is bounded, and every change is indexed anyway.
  Sorting would save misses only with about as many changes as a table has cache lines. At scale 1 that is 4 million sales, which would add about a second to a failover.
