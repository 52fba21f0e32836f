# What a host still spends

```sh
bin/baton actors --profile all-hot --shards 2 --hosts 1 --runs 8 --requests 200000 --scale 0.01 --window 4000 --seed 1
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,520000 --seconds 6,7
```

The aim was under 6 µs a hot sale on the hot event's thread. **It is missed: that thread takes 7.4 to 8.4 µs at the peak of one host, where it took 7.7 to 8.4.** Hosts and encoders together take 2 µs less for each sale at 200,000 a second.

## One JVM in three was a microsecond slower

The same build of `actors` took 5.9 µs on the host's thread, or 6.9, beside a twin on the same cores. We first blamed neighbours and false sharing.
Six profiles showed one difference: `Section.holdBest`, which searches an array for a free seat, had 3% of the thread or 16%.

Its machine code was an unrolled scan in one case, and in the other a loop that spilled nine registers in each turn. [The compiler gives the skipping path its own back edge](41-a-second-thread.md), so that the JIT can make an inner loop of it.
As we recall the JIT's rule, it does so only if that edge had nine tenths of the turns in the first profile. That profile comes from nearly empty sections.

`LoopTails` now gives that edge a head of its own, where the skipped code has a call or a write. No charge changes. Three of the three JVMs that we looked into then had the quick loop, and three more took the same time.
Where the skip is rare, the outer loop may now be a little slower. We did not time such a loop.

## One walk for two forms

An encoder walked each written entity twice, for its canonical form and its stored form. For most entities those are the same bytes.
The writer now notes whether anything asked which form it writes, and if nothing did, the stored bytes are hashed. The digests are what they were. With assertions on, each such hash is compared with a walk, and `ContentHashTest` does so for every construct. It fails in 25 cases if the note is ignored.

The value *before* a write is still decoded again and walked, which is 13% of an encoder. Its bytes may come from an earlier release's writer, and nothing in them says so. To trust them would be [a second way to digest](590-one-digest-and-a-way-on.md).

## Each change by itself

These come from profiles on seven crowded cores, where two runs of one build differ by a fifth.

| change | what it saves |
| --- | --- |
| the inner loop | 1 µs of the host, in the JVMs that had the slow loop |
| one walk for two forms | a tenth of an encoder: 0.56 to 0.57 of the shards' time in six runs, against 0.58 to 0.64 |
| what a digest leaves out is looked up by class | the look-up was about 8% of the hot encoders, since a large event is left out of every batch. `actors` did not show it |
| an array's repeated strings are prefetched once | 3.1% of hosts in `checkout` before, and 1.9% after |
| a plain result is hashed once; a request's ID is one string, whose owner is found once; luggage is copied once; admitting touches no message | each aims at 1 to 2% of its thread. None was timed |

## Together

0b445c39 and these changes took turns on 32 quiet cores. All six audits passed. Other tenants disturbed the first pair.

| | before | after |
| --- | --- | --- |
| at 200,000: hosts and encoders, µs a sale | 27.1; 26.7; 26.8 | 25.0; 24.8; 24.1 |
| all threads | 100.0; 96.8; 98.2 | 91.9; 96.3; 92.4 |
| the hot median, ms | 46.8; 36.1; 34.0 | 42.5; 35.6; 32.5 |
| the peak, thousands a second | 326; 329; 364 | 315; 376; 352 |
| the hot thread there, µs a hot sale | 7.7; 8.4; 8.2 | 7.6; 7.4; 8.4 |
| encoders there, µs a sale | 5.5; 6.0; 5.6 | 4.7; 5.0; 5.3 |

So the peak and the hot thread moved by less than the runs differ.

## What did not pay

| | |
| --- | --- |
| conditional card marks; prefetching allocations further ahead | No change, in one pair each |
| the JVM's usual inlining | About 5% on shards and encoders, in one pair. [The opening](466-options-of-the-jit.md) keeps the limit |
| always inlining `Sizes.ofPlainValue` | Half a percent |
| a quarter of the budget for hashing larger residents ([a patch](prototypes/smaller-digest-budget.patch)) | Hosts and encoders took 21.1 to 22.1 µs at 200,000, against 23.4 to 24.7, and the medians were 3 to 5 ms lower in each of three pairs. The peak was 347, 270 and 396 thousand, against 336, 275 and 354. But far more writes go unchecked, so it is not in the product |

## What stands in the way

The hot thread's profile is flat. No compiled method has over 5% of it, in `actors`.

| | share of that thread |
| --- | --- |
| the application's steps, with their arguments and barriers | 28% |
| entering and leaving entities | 14% |
| opening luggage and decoding it | 13% |
| judging, stamping and concluding | 11% |
| admitting and prefetching | 7% |
| the reply's JSON | 6% |
| digests and snapshots of residents | 5% |
| decoding messages, which a relieved host leaves to another thread | 9% |

Moving a row to another thread costs that thread the same in cache misses, and a machine of four cores has no core to spare. The reply's JSON cannot move at all, since it can abort the request.

The hot worker still sends each reply twice, to the origin and in its ID's record. That record's owner could pass it on, for about a quarter fewer bytes and one more hop. It was not built.
On the other hosts the largest item is the walk of a whole section for one sale, 4 to 5 µs of 22. Only a smaller budget, or a digest that follows the change, would remove it.
