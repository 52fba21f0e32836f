# When manifests are full

```sh
bin/baton bench --urls ... --bulk 100 --rate 213000,400000,700000
```

## The problem

16 four-core machines sold 375,591 a second of 400,000 offered, and only 303,008 of 700,000. The workers were then half idle, and a commit took 304 ms.
Every batch was small enough to go inside a manifest, even the hot host's. A manifest holds 450 KB, one is in flight, and the log took 27 a second. At 37 bytes a request, that is 330,000.
One log node had 41% of its time stolen. The deltas made it worse: all 16 reached the log within 130 ms, and the leader's often took 250 to 550 ms.

## The options

| option | |
| --- | --- |
| Several manifests in flight | A broker takes one request at a time from a connection, and several connections keep no order. Not built |
| Larger manifests | At most twice as much, and a failover reads them. Not built |
| Every worker always appends | Each reply waits for two appends, at any load |
| One worker in each row appends for it | One more leg and one more role. It would shorten the waits of large clusters at their peak. Not built |
| Workers append for themselves while manifests are full | Built, last at 27051b62. It failed twice, as below |
| **The leader appends what would overflow the next manifest** | There is no mode to get stuck in, and the appends are few and large. All small batches still pass through the leader, which is 37 MB a second at a million |

Up to three of those appends are in flight, on different streams. The producer of input now lingers for 2 ms. Without that, an append's first record can leave alone, and the rest then wait for its answer.
**This choice has not run on real machines.**

Deltas are now spread as if the log took 50 MB a second, where that was 250, over at most two thirds of their period. A snapshot is committed that much later. We did not measure this apart.

## What failed

We first had the leader tell all workers to append for themselves, once 100 ms of manifests were two thirds full.

**It flapped.** It let input back in as soon as that fell under 11 MB a second. On a set of machines whose log took 80 to 110 ms, that was always so, and yet manifests could not carry it.
The leader changed its mind 16 times in 8 s, a backlog built up each time, and a batch waited 300 to 520 ms for its manifest.

**Then it stuck.** We also required the input to fit the manifests that the log really took. But on the next set, at 200,000 a second, manifests took 23 to 46 ms while 16 workers appended, and 20 in a run where none did.
So that condition seldom held, and a commit took 86 to 216 ms, against 38. One log node there had up to 54% of its time stolen, and new standbys were reading the log, so the appends may not be the whole cause.

On the same machines, with 450,000 offered and one run each, plain inlining sold 301,000 a second with commits of 60 ms. A build with this mode, and with other changes, sold 251,000 with commits of 287.

## What is left

One log node in each of three sets had 41 to 56% of its time stolen. An append waits for every replica that is in sync, and a node stands aside only for a slow disk. We could not produce stolen time on purpose, so we added no rule for it.
