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
| **Workers append for themselves while manifests are full** | Two appends only when one would queue |

`InlinePolicy` looks at 100 ms of manifests, and ends inlining if they were two thirds full on average. The cluster's appends are then paced to 800 a second, since the log takes about 3,000 at best.
So a batch waits up to 20 ms for its append among 16 workers, and 80 among 64.

Deltas are now spread as if the log took 50 MB a second, where that was 250, over at most two thirds of their period. A snapshot is committed that much later. We did not measure this apart.

## What failed

The first rule let input back in as soon as it fell under 11 MB a second. On a set of machines whose log took 80 to 110 ms, that was always so, and yet manifests could not carry it.
The leader changed its mind 16 times in 8 s, a backlog built up each time, and a batch waited 300 to 520 ms for its manifest. Now the input must also fit the manifests that the log really takes, for 300 ms.

## What is left

One log node of that set had 56% of its time stolen. An append waits for every replica that is in sync, and a node stands aside only for a slow disk. We could not produce stolen time on purpose, so we added no rule for it.
