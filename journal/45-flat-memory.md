# Flat memory

**Partly superseded.** The index is still built this way, but [cheaper storage](55-cheaper-storage.md) and [smaller stores](75-smaller-stores.md) changed the rest of the store.

**To repeat it:** `benchmarks/breakdown.py --workers 4 --up-flag=--worker-memory=2000 --scale 0.05 --rate 15000 --seconds 600 --warmup 20 --seed 77`, with `benchmarks/memory.py` beside it.

## The problem

In ten minutes on the fleet a worker's heap after collection rose from 88 to 165 MB. Every order and request ID is kept
for good, and [the store's](04-state-store.md) tables were on the heap, at about 16 bytes a key. Past a quarter of the heap they
moved to mapped files that were changed in place, so the obvious fix was to start there.

## The options

A scratch program held 16 million keys in 512 partitions. One thread wrote 100,000 a second while another read, and every
few seconds the tables' files were written back, as Linux does every 30 s. These are nanoseconds of CPU for each key,
in turn with the first row and on a busy host. The fourth row is one run, and the others two or more. The program is not kept.

| tables | a read | a read during write-back: median, p99 | a write |
| --- | --- | --- | --- |
| on the heap, as before | 165 to 290 | no change | 390 to 620 |
| in mapped files, changed in place | 220 to 335 | **490 to 880, 1,460 to 3,420** | 3,700 to 5,500 |
| recent slots on the heap, merged into files that are written once: first version | 350 to 365 | no change | 1,150 to 1,190 |
| the same, merging sorted arrays and searching once (39d06e5) | 250 | no change in the median | 1,230 |
| **with a checksum in each line, and fewer merges** (ecbaa16) | 290 to 320 | no change in the median | 730 to 780 |

Files that change in place look free until they are written back. That took 1.2 to 1.6 s for 270 MB, and we take it that the
system interrupts the reader for each page that it protects again. Every worker would wait for each one's turn at that.

Two more were ruled out by counting. Huge pages would make write-back cheap for the reader, but even a light load would then
rewrite the whole index every 30 s. Several levels of files, as in RocksDB, write no less at these sizes, and a miss reads each.

## What we chose

Each table has at most 32,768 recent slots on the heap, and all together a sixteenth of the heap. When those are full they
are merged with the table's file into a new one (`Table`). A merge copies every slot, so a table with over sixteen keys for each
slot gets more, up to a quarter of the heap. On 128 workers that begins near two billion keys, and costs a byte for each.

Two other things grew with the data. A scan held a whole partition's addresses, and a base a whole partition's chunks.
Both now go in bounded steps.

## What it gave

Four workers, ten minutes at 15,000 requests a second, so each gained about 18 million writes. Old and new ran side by side
on the same cores, and both audits passed ([output](results/one-host/memory.txt)). MB at the start, and after nine minutes:

| | before (887afe0) | after (39d06e5) |
| --- | --- | --- |
| live heap | 81 to 202 | **73 to 75** |
| anonymous memory, with a heap of 1,200 MB | 997 to 1,380 | 937 to 1,094 |
| page cache: tables, entries | none, 212 to 1,860 | 30 to 131, 216 to 1,862 |
| µs a sale: engine threads, jobs | 73.7, 12.9 | 74.5, 16.8 |
| p99, with a forced full collection each minute | 155 ms | 164 ms |
| a worker of 256 MB, for three minutes: live heap of its 96 MB | 40 | 25 |
| its µs a sale: engine threads, jobs | 175, 25 | 173, 41 |

**Resident memory is still not flat.** Anonymous memory rises until promoted garbage has touched the whole heap, which has
a fixed size. The rest is page cache, which `ps` counts. We paged all 290 MB of it out of one small worker under load: one second
had a p99 of 444 ms, and the audit passed.

The price is that of the merges, and about 0.5 µs a sale in reads. Alternate runs at the peak were swamped by the host's other work
(136,000 and 173,000 sold before, 114,000 and 48,000 after, while the driver's own CPU for a request went from 2.3 to 5.2 µs).
So they neither show nor rule out a loss there.

Not measured: the fleet, and data beyond the page cache, where a read waits for the disk on the engine thread. Each 64 MB of
entries still keeps a 14 kB phrasebook on the heap, and the index of a base has a part for each megabyte.

## What we got wrong

- **The files had no checksum.** One flipped bit made a stored key read as absent, and the independent check saw two requests
  abort for entities that existed. The old files had the same hole, but were seldom used. Now each line of 64 bytes is checked
  at every read (80807aa).
- **That the new reads would cost nothing.** They look in two places, and one is in small pages.
- A stress run of 80 million reads did not fail with the check of `Upheavals` taken out, since closing the old file stops
  nearly every late reader. That check rests on reasoning. Taking out the check for dropped entries failed at once.
