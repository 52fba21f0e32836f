# Fewer reads of a store that is larger than memory

```sh
sync; sudo benchmarks/page_out.py DIR 32    # beside transfers between random accounts
```

## The problem

With three quarters of the stores paged out, transfers among 60 million accounts ran at 41% of their rate. A transfer needs two keys, each with a page of the index and one of records. So its limit is 2 × 2 × 0.75 = **3.0 pages**. It read 6.6.

| reader | what it read | its share of the workers' time |
| --- | --- | --- |
| the owner's look-ups | both keys, and a page of the index for the new request ID | 29% |
| applying a delta, on the owner and on the standby | the old slot and the old record of each key, only to learn what was replaced, and the index for the ID | 23% |

Those shares are from a run whose index stayed in memory. **That was my first mistake:** the system does not page out files that it has not yet written, so the index was cached until I ran `sync` first.

## What changed

1. **A host's ask waits in its object's home.** It was the one message that could not be set aside, since a loan and a return of that object might overtake it. Now only an ask for a free object waits, and whatever next needs that object answers the ask first. The fault simulation reaches this a few times in each seed that has cold reads.
2. **A Bloom filter beside each file of the index** rules out new request IDs, at 12 bits each. It is outside the heap, since each merge replaces it, and has a fixed share. Beyond that it lets more pass.
3. **Small writes are blind.** See below.
4. **A fetch no longer asks which pages are missing.** It asked again in each round, which was a third of its time.
5. **At most 64 reads are in flight,** and not 512. Every reply waits for a synced note on the same disk, which stood behind them all.

**The filter at first did nothing.** A type is tagged by name if its first change in the store is cold. A worker's own records have no type, share the summary of the requests' nameless one, and come first. So in every real store, requests had been tagged by their whole keys, and a record had never shared its slot with its order, as the design and its test said.

## Blind writes

| option | verdict |
| --- | --- |
| Keep the old slot, and take an equal tag for an equal key | A tag has 23 bits, and 3% of the keys share one at a billion. A busy key would also gain a slot at each merge, and the live bytes would be a guess that drifts |
| Have the owner say that the key existed | A fill applies deltas again to a store that may lack the key |
| Fetch the pages before taking the store's lock | The same reads, and the processor's time for them is the limit |
| A fingerprint in every slot | The part of the index that should stay cached would double |
| **A file of fingerprints and sizes beside each file of slots** | Only a merge reads it, in order. It takes 12 bytes of disk for each entity, and no cache |

A rebuild already tells keys apart by those 64 bits. Whatever has no summary goes in the filter, and is replaced at once, as before: keys in blocks, entries of over 1 kB, and those from before a table's first file. So a merge never reads a record, and room that is freed late is little.
Stores whose index fits the heap do not change. That includes the main job at scale 1 with the usual heaps.

## Measured

Four workers with heaps of 512 MB held 60 million accounts, and shared four cores with the log and the clients. The host was crowded, so trust the pages most, and the rates least. Each row is one run, with two stretches of 10 s paged out.

| | pages a transfer | µs a transfer, cached | paged out | rate paged out, of that when cached | opening a store | records and index, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before | 6.7, 6.5 | 82 | 248, 219 | 33%, 39% | 26 s | 525 and 334 |
| with all but the mended tags | 4.2, 4.0 | 69 | 197, 177 | 33%, 40% | 30 s | 529 and 685 |
| with all | **3.0, 3.1** | 87 | 174, 156 | 47%, 59% | 31 s | 526 and 681 |
| and 64 reads in flight, as the host grew quieter | 2.7, 2.7 | 83 | 120, 96 | not comparable | not kept | 534 and 681 |

A page that is read twice between two of the pager's rounds counts once, so quicker runs read fewer. Loading 20 million accounts took 12.0 µs each before, and 13.0 after. Applying deltas fell from 23% of the time to 4.6%.

**One read of 20,000 cold keys** ran on three workers whose disks take 1 ms a read, four at a time, beside small writes to cached keys. Each row is one run on a crowded host, and they vary too much to rank.

| | the read took | the other calls, a second | keys set aside |
| --- | --- | --- | --- |
| before | 4.6 s | from 283 to 50 | 1,150 |
| with asks that wait, and 512 reads in flight | 7.0 s | from 402 to 55 | 3,770 |
| with 64 | 2.9 s | from 292 to 78 | none was counted |
| and with checks after a slow read, on a host still more crowded | 11.8 and 9.9 s | from 104 to 48, and from 168 to 58 | 10,135 and 9,425 |

The first three each logged two or three long turns of an engine in `Homes.readExpected`. One key in 128 is checked until one is missing, so about 128 reads block first, whatever share is missing. So now the next 32 keys are also checked after any slow read.
The last two runs each logged one such turn, among many that came from the crowding. **The other calls still lose over half of their rate,** since their replies need the same disk.
Before the last two changes, with kills and wipes, 150 such reads, writes and aborts, and 20,000 small calls beside them, matched the serial run.

**Heaps and waiting runs.** What had grown was the index, up to its quarter of the heap. With heaps of 360 MB, two workers had these, by `run.py pending-speed runs --workers 2 --worker-memory 600 --pending 6000000`:

| waiting runs, in millions | 1.5 | 3 | 4.5 | 6 |
| --- | --- | --- | --- | --- |
| largest live heap, in MB | 66 | 82 | 85 | 88 |

The rest is about 2 bytes for each run of the cluster. The roots of the timers' index are on the heap and explain some of that. It was not changed.

## What stands in the way

- **The pages are at their limit, and each costs 15 to 25 µs** of the processor, mostly in the kernel and the virtual disk. Only an index that stays in memory would halve them. For a billion objects on 16 machines that is 700 MB for a worker's own partitions.
- **The index of timers and effects, and a replay, still read on the engine's thread.** So do a few reads before a sample first misses.
- **Loading is not bound by the stores.** In a profile of Kestrel's, on two workers, writing both copies took 7% of 7.4 µs an object, packing 2% and look-ups 2%. The engine's thread took 26%, the hosts 12% and the JIT 22%.
