# Smaller stores, fewer bases and a quicker start

**To repeat it:** `benchmarks/store.sh`, `benchmarks/growth.py` and `benchmarks/flat.py`, with [these flags](../benchmarks/README.md#storage).

## The problem

After [the last round](55-cheaper-storage.md) a sale still added about 550 bytes to the stores, and we wanted 350. Background jobs, which are nearly all
storage, took 16 to 20 µs of a sale at scale 1. Opening a store could take 14 s for each gigabyte. And nobody had run for an hour with expiry on.
The raw output is in [journal/results/storage](results/storage).

## Where the bytes were

We parsed two files of a real worker with a scratch script. For each request, one store had 90 bytes of blocks (the order and the request's record), 78 of buyer,
36 of wallet and 23 of sections. The index has 27 more, by its layout. No single saving could be enough.

| option | bytes, in one store | |
| --- | --- | --- |
| prefix-compress each hot record against the first of its type in the file, leave out the partition, and replace the entity's own key in its value by a byte | buyer and wallet from 114 to about 56, by counting | **built** (`Template`) |
| keep the 8 random bytes of each fingerprint out of the Zstandard frame, and leave out partitions | a sale's block from 89.4 to 81.2 | **built** (`Block`) |
| also leave out the repeats of the request's ID | to 76.1 | **built** |
| blocks of 16 kB | to 69.5 | no: a retry would take half as long again to read |
| Zstandard at level 3 or 5, or with another shortest match | 0 to 4 less; level 5 takes over twice the CPU | no |
| the first kilobyte of a block as a dictionary | 4 less | no |
| one index slot for a request and its order, and index files four fifths full | 27 to 11, by counting | **built** (`Tags`) |
| compress the standby's hot records in blocks | not measured | no: after a failover every read of them would decompress a block |
| store a patch against the record before | not measured | no: a read would miss the cache twice |

The figures for blocks are from that script, on 30,000 real sales. The templates are the store's own affair, so no class numbers have to be agreed, and a file can be read by itself.
Tagging every key by its name alone would have been simpler than `Tags`, but an application with a `User`, a `Cart` and an `Inbox` for each name would then read up to three records for one.
So only the types that first arrive in a block are tagged that way. If a worker happens to see a changed order first, its orders have slots of their own until it restarts.

| bytes that a sale adds, standby included | before | after |
| --- | --- | --- |
| `benchmarks/store.sh`: files, with no sections | 426 | 267 |
| two real workers, 20 s at scale 0.1: files (one run) | 484 | 321 |
| two real workers, 90 s at scale 0.02: files, and index files | 499 + 58; 498 + 58; 498 + 58 | **344 + 49**; 378 + 52; 345 + 50 |

The second of those runs was starved by a fault test on the same cores, and sold half as much.

**So the target of 350 is missed, with about 395.** The index itself should gain 24 bytes. We take the rest of the 49 to be the slots of the loaded population, which move from the heap into
files during a run; in the 20 s run that gave 128. Even with 24 it would be 345 to 368. A third of what is added only outdates older copies, and compaction would reclaim it later.

## Where the CPU was

A profile at scale 1 gave **half of the jobs' time to a base**, which the loading had set off. We first made bases cheaper: a scan no longer decodes the standby's partitions, and
looks up fewer entries. On one thread that gained little (14.6 to 17.3 s before, and 12.1 to 16.4 after), since the new records take longer to decode, and a third is Zstandard.

Then we asked what that base was for. A base was due when the deltas were twice as large as the last one. But deltas of new keys hold nothing outdated, so the
base was about as large as what it replaced. **Now a base is due only when the last one and its deltas are three times as large as the state**, which each disk reports with its delta.
For a fixed population that is the old rule. Records that may expire count as nothing, so they cannot put a base off. Loading and selling tickets write none.

Scale 1 on one 32-core host, with ten workers, three runs in turn, and only this page's changes between them:

| | before | after |
| --- | --- | --- |
| sold a second, of 201,000 offered | 178,735; 183,726; 185,707 | 197,326; **131,947**; 200,962 |
| µs of CPU a sale | 92.0; 83.0; 81.1 | 75.8; **100.6**; 76.5 |
| of which jobs | 20.5; 16.0; 16.4 | 12.1; 15.9; 12.5 |
| of which the log | 8.1; 5.3; 5.0 | 4.0; 6.2; 4.3 |
| memory, GB | 53.6; 53.3; 53.0 | 43.7; 43.2; 44.2 |
| disk left free, GB | 46; 48; 48 | 62; 63; 62 |
| seconds that other tenants held the cores up | 123; 216; 212 | 44; 449; 27 |

Other tenants disturbed the two sides unequally, in both directions, so the rates and the CPU are weak evidence. The memory and the disk are not affected by that.

**45 µs is far off.** The engine threads take 49, and in the profile a third of that was polling. The jobs' 12 are 46% indexing (six lookups a sale, which miss the cache), 23% packing and 14% decompressing.
HTTP takes 3.3, the log 4, and the JIT 2. Writing a sale alone, without a base, costs what it did: 9.7 to 10.7 µs before and 9.2 to 10.6 after in `benchmarks/store.sh`. Its reads took 1.6 to 1.9 µs before, and 1.6 to 2.0 after.

What it costs to go without bases:

- A partition that has moved away stays on its old worker's disk until deltas no longer reach it, which now needs `baton purge` or `purgeSeconds` if the state only grows.
- A base deals keys into parts by partition. Without one, a restore after the cluster has grown many times over reads more of other workers' partitions. Not measured.
- Listing keys reads every delta since the base, so it gets slower as the chain grows.

## Memory

The stores' files and index at scale 1 are now about 13 GB of page cache, standbys included. The rest is heaps. With 2,700 MB for each of eight workers the host
used 30.2 GB, **but sold only 150,512 a second**; ten of 2,000 MB, before the rule for bases, used 32.4 GB and sold 154,526. A request allocates 28 kB, so small young generations are collected often, and
every worker waits for each pause. Both were single runs with a profiler attached, so they do not prove that the heap was the cause. 200,000 a second has been seen only with 44 GB.

## Opening a store

The old way put each entry into the index as a write does, on two threads. It read the record that each replaced, and rewrote each table's file many times.

| option | |
| --- | --- |
| keep the index files | The recent slots are on the heap, and at scale 1 they reach back over most of the store. |
| a hint file beside each file of entries, as Bitcask has | About 100 more bytes a sale, by counting. |
| **read every file once on all cores, sort what was seen by partition, and write each table once** | Built (`Rebuild`). Every record's checksum is still checked, and so is the scratch file. |

With 12 million buyers on four busy cores, a start took 18.6, 14.3 and 19.7 s before, and **4.1, 5.7 and 4.3 s** after. The former include closing the store, which we did not time apart. A real worker's store
of 2 million buyers in a new JVM gained only half: 5.3 to 5.8 s, and 2.6 to 3.1. There the JIT and the making of 4,096 files weigh more. With its files dropped from the page cache, at a quieter time, that store took 4.4 to 5.3 s before and 2.0 to 3.2 after; this virtual disk is very quick. Not measured: a slow disk, and a store beyond memory.

## An hour with expiry

`benchmarks/flat.py` ran 40 million transfers and 14 million reads on two workers, with replies kept for five minutes, and the audit passed. It began before the changes above. The highest sample of each five minutes, in MB:

| | minute 5 | 15 | 30 | 45 | 60 |
| --- | --- | --- | --- | --- | --- |
| a worker's live heap | 66 | 66 | 66 | 66 | 67 |
| its anonymous memory | 784 | 795 | 796 | 797 | 801 |
| its disk, with the index | 232 | 467 | 482 | 482 | 484 |
| a log node's disk | 264 | 606 | 750 | 788 | 696 |
| the largest log node's anonymous memory | 340 | 254 | 304 | 352 | **411** |

Workers and all disks are flat. **A log node's memory rose by 2 to 5 MB a minute.** One of them had 199 MB in its old generation, of which a forced collection left 29 MB of objects, and six minutes later another left 30.
So it is promoted garbage, which its heap of 1 GB bounds. We left that alone, and did not run for long enough to see it level off.

## Reads

Five reads of the hot event for each checkout cost 26%, 29% and 11% of the sales on two workers ([output](results/storage/reads.txt)). Nothing here was aimed at that, and our attempt to profile it caught only the driver.

## What we got wrong

- **That fewer bytes would mean less CPU.** Encoding takes about what the page cache and the index gave back.
- **That the base needed to be quicker.** It needed not to be written.
- A request and its order were sometimes split between two blocks. Indexing the order then found the request's slot, and decompressed its block.
- Two keys that share a slot can each outdate an older one, so the list of those overflowed before the slots did. The test of two keys with one tag caught it.
