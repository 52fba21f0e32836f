# Where the time goes on 128 machines

## The questions

One host cannot give 128 workers cores of their own, and its packets cost a tenth of those of a network. So only separate machines could answer these:

1. Where does the time go at full size, on 24bd0272?
2. How many packets can such a machine send before they cost more waiting than they save, and what do hosts beside the leader gain? Pages [651](651-links-take-turns.md) and [652](652-hosts-near-the-leader.md) have the answers.
3. With every change, how do the median, the p99, the peak and a death compare with bec99a1b on the same machines?
4. Do 1,000 packed workers sell 100,000 a second through a kill?

Workers had four cores, and the three log nodes and the driver eight. Round trips took 2 ms, through tunnels that use the machines' own cores. [The archive](results/machines-0.4.1.tar.gz) has the scripts, the switches, and the driver's output of every run.

```sh
bin/baton bench --urls ... --bulk 100 --threads 6 --scale 1 --in-flight 200000 --warmup 25 --rate 213000,700000,213000 --seconds 60,10,45
```

## Before and after

These are one run each, on **different machines.** *Before* is 24bd0272 for 20 s, and *after* is 7a339c96 for 60 s. Both passed their audits.

| phase | before | after | the limit | half, 90% and all of the workers, after | why the last were last |
| --- | --- | --- | --- | --- | --- |
| start | 14 s | 16 s | 1 s | 15.3, 15.3, 16.1 s | all wait for the log nodes and `init`; one worker was dismissed meanwhile |
| loading 140 million objects | 61 s | 33 s | 1.2 s, at 4.5 µs on 512 cores | not recorded | one driver feeds all; before, a failover fell into it |
| the sale | 200,932 a second | 200,851 | 740,000, on the hot event's thread | their mean waits: 53, 58, 67 ms | the last four lost 16 to 50% of their time to other tenants |

| one request, ms | before | after | the limit |
| --- | --- | --- | --- |
| the median: hot, other events | 149, 115 | 52, 57 | 7: three round trips and a sync ([510](510-where-the-time-goes-on-sixteen-machines.md)) |
| the slowest 1% | 365, 373 | 150, 187 | |
| mean: admission | 2.1 | 0.2 | |
| travel, in three legs of nearly two hops | 44.4 | 25.3 | |
| at the host, before its batch | 6.6 | 1.3 | |
| positions | 15.7 | 6.0 | |
| the run | 9.7 | 4.3 | |
| the commit, and the log's part | 30.3, 14.3 | 16.6, 8.3 | |

| % of the machine, before → after | computing | kernel | disk | stolen | idle | sent, MB/s | packets a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the median worker | 11 → 9 | 19 → 24 | 0 → 1 | 2 → 10 | 66 → 55 | 5 → 5 | 6,600 → 10,200 |
| the leader | 19 → 12 | 27 → 28 | 0 | 3 → 6 | 51 → 54 | 18 → 15 | 8,700 → 12,700 |
| the hot event's worker | 43 → 27 | 27 → 27 | 0 | 5 → 2 | 25 → 44 | 43 → 41 | 6,200 → 11,900 |
| the busiest log node | 5 → 4 | 12 → 13 | 1 → 2 | 8 → 4 | 73 → 78 | 49 → 60 | 2,500 → 3,200 |

The machines still mostly wait, for each other's packets.

## In turn with bec99a1b

One set of 128 machines ran these in this order, and another the last row. The new build changed between runs, as each showed something, so **no build but the old one ran three times.** Every audit passed. A run with switches and one that was cut short after a second are left out here.
The waits are in ms. A *typical second* is the median of the 60. The last stage killed an ordinary worker, the hot event's, and the leader, 12 s apart.

| build | median: hot, other | p99: hot, other | a typical second's p99 | the peak, and its best second | the longest wait after each kill, s |
| --- | --- | --- | --- | --- | --- |
| 86184a24 | 87, 64 | 819, 553 | 182 | 394,034; 523,506 | 3.3, 3.2, 2.8 |
| bec99a1b | 150, 98 | 1,499, 877 | 305 | 248,958; 386,025 | 2.5, 3.5, 13.5 (two leaders were killed) |
| bec99a1b | 110, 90 | 999, 852 | 208 | 287,744; 391,455 | 3.9, 2.8, 8.0 |
| 988b5f60 | 168, 89 | 385, 320 | 323 | 233,416; 263,385 | 2.2, 3.0, 3.5 |
| bec99a1b | 132, 94 | 815, 655 | 286 | 211,948; 373,852 | 1.3, 3.7, 11.0 |
| with a cap on each link, and old posts' parts spaced | 65, 61 | 234, 254 | 137 | 174,659; 245,130 | 2.9, 3.8, 4.4 |
| with all hosts under a backlog | 97, 86 | 313, 313 | 212 | 303,480; 400,944 | 2.6, 3.8, 18.1 |
| **7a339c96,** with a backoff; other machines | **52, 57** | **150, 187** | 155 | **290,739;** 427,847 | **3.6, 5.0, 5.1** |

- The first row's p99 is that of its first three seconds, which began with the warm-up's backlog.
- 988b5f60 overloaded the hot machine with packets (651), and at the peak the driver's tunnel ([653](653-parts-and-the-drivers-tunnel.md)).
- The sixth row's peak was held down by one near host that lost 45% of its time, and the seventh never returned to the near hosts after its warm-up (652).
- Some requests were still unanswered when the last stage ended, in the last row and in two runs of bec99a1b. In the last row, the new leader had just begun to shed a slow worker.

## A thousand workers

One run, of d78b6b8a with switches that were not used, packed as on [page 551](551-a-thousand-workers.md): 40 hosts of eight cores, at scale 0.1. The driver called 320 of the workers.
It **sold 101,679 a second for 55 s, through the kill of an ordinary worker,** at medians of 289 ms hot and 169 for others, and passed its audit. Answers stopped for about 1 s, and the longest wait was 3.4 s. Page 551 had 47,319, and 13 s.
In the warm-up, while two log nodes lost over half of their time, nothing was answered for about 25 s, and 114 workers were away as slow for a while. The later changes of page 652 have not run at this size.

## What stands in the way

| target | reached | what stands in the way, and how we know |
| --- | --- | --- |
| a median of 40 ms | 52 to 57; 42 in the quietest second | A request crosses about nine hops, and each takes 3 to 4 ms where the wire takes 1.3. A tunnel is one thread, which takes 35 to 50 µs for a packet each way, so a link cannot send much more often than every 2 ms. The commit is 16 ms, since each manifest waits for the one before ([681](681-the-commit-without-spools.md)). |
| a p99 of 100 ms | 150 to 187 | Stolen time. A request visits about a dozen machines, and in the last run a tenth of them lost over 23%. In the quietest 18 seconds of the sixth row, each second's p99 was 88 to 105 ms. A slow host keeps its objects until it has a backlog. |
| a peak of 500,000 | 291,000 to 394,000 | **One driver cannot offer more:** its tunnel was 95 to 97% busy in two of the peaks, and it lost 42% of its time in the last. Behind that, the hot thread was 83% busy at 127,000 requests a second, which allows about 480,000 sales ([660](660-what-a-host-still-spends.md)). |
| a death in 1.5 s | 2.2 to 5.1 s, and once 18 | Answers stop for 0.6 to 1.2 s, and for 1.3 to 3.5 when the leader dies: 0.2 to drain, 0.1 to 0.6 to read the log, and 0.2 to 1.2 for a replay on cold code. The backlog then takes up to 2.3 s, and once 5, and a noisy origin's takes far longer. |

No killed leader set off the stampede of [page 571](571-128-machines.md) in the five runs of the new builds. Four of them answered again within 2.5 s.
