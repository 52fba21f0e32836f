# Power losses on separate machines

## The question

On one host, all nodes share a kernel and a clock, and a loss of power is imitated with loop devices. The commit by majority answers once two disks have synced, and has met only that imitation.
Does the main job's record still equal a serial run when separate machines lose their unsynced writes, are cut off, or are destroyed? Three log nodes, eight workers and a driver are enough to ask.

## The record

One run of 3e497c38 at its defaults. Each node had four cores, and two workers lost 28 and 40% of their time to other tenants. The faults were caused from outside.

```sh
bin/baton faults run --urls ... --profile checkout --scale 0.02 --rate 10000 --count 4300000     # seed 177501593968594
```

**All five promises were kept, in 9,835,119 replies to 4,753,795 requests.**

| second | fault | the longest gap in answers, if over 0.4 s | the longest wait |
| --- | --- | --- | --- |
| 10 | a worker loses power | | 0.3 s |
| 30 | a log node loses power | | 0.4 s |
| 60 | a log node and two workers are cut off for 15 s | 2.1 s | 3.2 s |
| 95 | the same, one way only, for 12 s | 2.9 s | 4.1 s |
| 130 | all eleven lose power, and start 4 s later | 12.3 s, and then 4.9 | 25 s |
| 175 | a worker is destroyed | | 1.3 s |
| 185 | all log nodes lose power, for 4 s | 8.3 s | 10.1 s |
| 225 | a log node is destroyed, and a worker loses power. An empty log node follows | | 1.2 s |
| 390 | a log node is cut off, and then all lose power | 14.2 s | 19.7 s |

The second gap after the first outage is unexplained. The cluster served again 12 s after it, with one cold worker that was slow enough to rest 13 s later.

## Under a heavier load

The seven workers that were left then ran `bench --rate 100000` twice, with about 2.5 GB in each store.

| faults | result |
| --- | --- |
| a log node loses power; a log node and a worker are cut off; all lose power | No gap, and a p99 of 1.9 s. **After the outage the cluster took 59 s to serve.** The driver gave up just then, so its audit could not be made |
| all lose power, and two workers start 6 s late | 47 s. The audit passed |

Both times the leader went on 2 s after the last arrival, while one or two stores were still opening. Those take 5 to 19 s, so they differ by far more than 2 s. The others then read up to 1.1 GB of deltas each, at about 25 MB/s, waiting for Kafka.
Part of that reading is the price of the outage itself, since a store is never synced and loses its last writes. We did not tell the two parts apart.

## Waiting for late stores

For these, all workers were killed with their caches intact, and four of the seven started 7 s late. Each is one run, and **the disks changed from one to the next,** so they only suggest the gain.

| after each arrival, the leader waits | served after | the most that a worker read first |
| --- | --- | --- |
| 2 s, as before | 56 s, in the third generation | over 358 MB |
| also as long as its own store took to open, but only while some partition is on no disk that has come | 37 s | 654 MB |
| **that long for any missing member** | 22 s | nothing |

The second rule was our first guess. It failed because a copy that is far behind still counts as a copy, and costs almost as much as none.
The third is chosen, and `LateDiskTest` pins it. It costs one more opening when a member is really gone. A leader whose own disk is empty gains nothing by it.
