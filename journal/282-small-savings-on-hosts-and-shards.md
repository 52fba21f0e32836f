# Small savings on hosts and shards

```sh
bin/baton actors --profile all-hot --shards 2 --hosts 1 --runs 12 --requests 200000 --scale 0.01 --window 8000 --seed 1
```

The hot host's thread took about 6 µs for a request, where a million sales a second need 3. **These changes save about a tenth of that, so the aim is missed.**
The profile is flat: the samples of one run fell on 8,500 instructions, of which the busiest 100 had a quarter.

## Each change

Two processes of one build differ by up to a tenth. So a scratch build turned each change on and off at random, at every turn or every 15 ms, and a regression gave its share of a thread's time.
A standard error is about 1% with all actors on one thread, and 2% in the two runs with threads.

| kept | its own gain |
| --- | --- |
| A host remembers the last resident that it found of each class | 6% and 3% of the hot thread; nothing among cold events |
| A request's slots know their classes | 2% and 3% of it |
| The encoder touches 16 requests at a time | 7% and 9% on its own thread; nothing on the host's |
| An origin touches the requests of 32 results at a time | 4% of a shard |
| An owner touches whole homes, and the first link of each chain | 1% each, which is within the noise |
| Luggage is hashed only once it stays, and a repeated anchor is prefetched once | nothing here. That hashing was 6% of the hot thread on 16 machines |
| An array's strings are touched before they are encoded; a scope is a class, and no interface | not measured by themselves |

## Rare wide strings

A stand-in's keys are not Latin-1. So the JIT may find the wide branch of `String.charAt` too rare to inline, and leave a call in every loop over characters.
In a small benchmark, writing a key then took 20 to 25 ns in place of 7. The options in `bin/jvm/worker.options` bring that back to 7 or 8. Inlining only the first of their four methods failed with one wide string in 1,000.
Leaving that loop out gained 7% of an encoder and 2% of a shard. With the options it left the profile of real workers, where it had been 4% of hosts.

## Together

These are single, noisy runs of 8 s on a host of 32 cores, with 500,000 offered. The second build lacks the options, and has a few of the changes that gained nothing.

| | sold a second | engine, µs a sale | hosts | the hot thread | stores, which did not change |
| --- | --- | --- | --- | --- | --- |
| cc2e6805 | 350,661 | 22.8 | 11.9 | 81% busy | 9.7 |
| after | 355,789 | 22.4 | 11.3 | 72% | 9.0 |

## What gained nothing

- Prefetching held answers, or homes that are forgotten; groups of 32 requests on a host, or of 64 keys on an owner.
- Decoding luggage without a list, or for a group at once; encoding a group's entities first; numbers without branches.
- More inlining, other prefetching for allocation, and full object headers.
- Longer turns. With `frameMicros=700` that host sold 258,180. With 600, 16 machines sold 325,919 in place of 407,596.
- Fewer relays. By their profiles, those machines relayed about a tenth of their frames at the peak. But `relayMillis=150` sold 407,596 against 408,049.

## The choice

**None of this went into that release,** though [much of it did later](478-what-a-sale-still-costs.md). It showed no gain in sales, and came too late for the check of the promises. [The patch](prototypes/small-savings.patch) has the changes of the first table.
It also lets a host that runs dry seal 64 batches ahead, in place of 16. That is unmeasured, but on machines hot requests seem to wait about 75 ms unsealed while their thread is a third idle.
