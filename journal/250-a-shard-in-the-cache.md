# A shard's work, while it is in the cache

```sh
bin/baton actors --shards 10 --hosts 10 --runs 13 --requests 160000 --scale 0.02 --window 30000 --seed 1
```

## The problem

On a quiet host, [the engine's thread took 27 of a sale's 68 µs](141-both-schedulers-on-one-host.md), and was the bottleneck. The aim is 45 in all. On 16 machines, three quarters of that thread's profile was the shard, and the rest was links.

## How it was measured

We had five cores of a machine whose load was 60 to 250. So a scratch copy of that command ran all actors in turn on one thread, over real stores, with 100 new requests for each shard in each turn.
Its profile matched that of the 16 machines. Figures are µs of CPU for a checkout, over the last six runs. Two builds ran at the same time, and changed cores five times a second. Even so, two processes differ by up to a tenth.

| three pairs | f9ab4d73 | after |
| --- | --- | --- |
| shards | 10.7, 12.6, 11.5 | 9.0, 9.9, 9.3 |
| kB that they allocate | 10.3 | 9.0 |

**So a shard costs about a fifth less, and the aim is missed.** With the first six changes below, the quiet host's engines took 22.6 µs in one run. But the log had become dearer, and ten workers sold 332,632 a second at 66.7 µs, much as before.

## Each change

Each gain is its own part of one profile before and one after, whose totals were 14.5 and 11.1 to 12.0.

| change | before | after |
| --- | --- | --- |
| Samples grow 32 times rarer while predictions hold, and an expired hint is renewed beside its request (`Renew`). 99.6% of checkouts go straight to their hosts, where 96.4% did | 0.8 | under 0.2 |
| `HomeTable` keeps its chains and idle stamps in arrays, so forgetting a home does not touch it | 0.72 | 0.13, and 0.15 more for opening |
| Messages are decoded one group at a time, an errand's home is opened once, and luggage is passed on as a view (`ByteSlice`): a visit's end | 1.5 | 1.1 |
| Returning homes are touched one pointer at a time | 0.77 | 0.31 |
| Hints are looked up in groups (`SlotPrefetcher`): planning a request | 1.06 | 0.76 to 0.89 |
| The store's tables are touched in a loop of their own: reading | 1.48 to 1.64 | 1.31 |
| A continuation that stops is not encoded, and an errand is not looked up among the busy keys | 0.41 | under 0.1 |

Two changes to links were not timed by themselves. Packets are read without reflection, which had been 0.3 µs. They are also views of their frames, which saves three of an envelope's six copies, or 12% of all that three workers allocated.

## What gained nothing

| idea | shards, with and without |
| --- | --- |
| a young generation of 24 MB, to stay in the cache | 14.3 and 14.5 |
| groups of 96 keys, with travellers sorted by their kind | 11.1 and 11.2 |
| less inlining | 13.6 and 12.3 |
| no loop unrolling, AVX2, and `prefetchw` for allocation | 9.4 and 9.2. Each alone had seemed to gain 3% to 6% |

We had priced a miss among many at 15 ns. By these profiles it takes 40 to 50, so working in groups about halves a miss. Touching fewer lines gains more.

## What was not built

- **Several shards in a worker.** They would make no sale cheaper. At 303,000 a second on 16 machines the engines were 45% busy, and one large host can run more workers.
- **Running no steps for a traveller that has an itinerary.** A trial gave 9.0 and 9.8 against 11.4 and 12.1. But such a request would no longer travel as a continuation.

## What is left

The profile is flat. Of 11.9 µs, visits take 3.0, of which steps are 1.4. Opening homes and reading the store take 1.8 each, planning 1.4, decoding 1.0, results 0.8 and returns 0.7.
A checkout borrows four objects from three owners, and each loan is named, hashed, encoded and decoded several times. A large gain now needs fewer loans, such as an ID's record that stays with its owner.
