# The first scheduler's performance

This page is history. The first scheduler's last commit is aed3503, and [performance](../../docs/performance.md) has the present figures.

## 128 machines

Commit 4a84ec7, with default flags. 128 workers, nine log nodes and four drivers each had a rented virtual machine of 4 AMD EPYC
cores, and traffic went through user-space tunnels ([output](fleet/128-workers.txt)). The machines differ by a factor of two or
three, and also from hour to hour. These were good ones: their hosts stole a median of 0% of a worker's busy time, and 29% at most.

```sh
bin/baton worker ... --expect-workers 128
bin/baton bench --urls ... --seed 5901 --share I/4 --rate 216000,216000,216000 --warmup 50 --bulk 100 --load-window 20000
```

| three runs of 60 s | target | median | worst | at 2d980d9, on other machines: median, worst |
| --- | --- | --- | --- | --- |
| sold a second | 200,000 | 203,431 | 203,389 | 201,137, 199,820 |
| p50 | | 80 ms | 87 ms | 322, 412 ms |
| p99, hot and cold alike | 1,000 ms | 295 ms | 307 ms | 729, 832 ms |
| p99.9 | | 428 ms | 522 ms | 786, 987 ms |
| sold in the worst second | | 168,753 | 120,850 | 149,881, 138,956 |
| workers' CPU for each sale | | 148 µs | 154 µs | 141, 149 µs |
| rounds, and re-executions, in a batch | | 7.1 and 8,768 | 7.1 and 9,297 | 8.1, 8.2 rounds |
| loading scale 1 | 300 s | 65 s | | 89 s |

![Throughput and latency, second by second](fleet/128-workers.svg)

The p99 of 1 s is met, and **the goal of 250 ms is not**. Most seconds have a p99 of 100 to 150 ms. The rest is short stalls, in which
a few rounds take 50 to 180 ms and not 3. We did not find their cause: each worker collects for under 50 ms in a minute.

### Ten minutes

A new cluster on the same machines, restocked as it went, with 122 million orders audited
([output](fleet/128-workers-ten-minutes.txt), [chart](fleet/128-workers-ten-minutes.svg)). The median steal was 1%.

| | |
| --- | --- |
| sold a second | 203,424; by the minute, 202,997 to 203,911 |
| p50, p99 and p99.9 | 103, 416 and 635 ms; by the minute, p99 was 221 to 623 ms |
| worst second | 75,631 sold, and a p99 of 852 ms; no request was retried |
| a median worker's heap after a collection | 51 MB, and 55 MB at the end |
| its resident memory, without files | 2,411 MB, and 2,469 MB at the end, of which 9 MB came in the last four minutes |
| its mapped files, and its disk | 0.2 to 1.1 GB, and 0.1 to 1.0 GB |
| the fullest log node's disk | 1.0 to 14.0 GB |
| loading, with seats for ten minutes | 72 s |

So the heap is flat. Every order and request ID is kept for good, so the files grow, and with them the page cache.

Crowded hosts matter more than anything above. At 018ab6e, with 20% of the workers' time stolen, half of the seconds of an
[unaudited run](fleet/128-workers-ten-minutes-018ab6e.txt) had a p99 over 1 s.

### Failover at the full rate

On the cluster of the main job, at 216,000 requests a second ([output](fleet/128-workers-faults.txt)). Every time is
within its target, which is 2 s, or 4 s for a log node, and then 10 s.

| fault | times | hot sales resume | p99 is normal again |
| --- | --- | --- | --- |
| the hot event's worker is killed and wiped | 5 | 0.5 to 0.8 s | 0.8 to 7.0 s |
| the leader is killed and wiped | 2 | 0.5 and 0.6 s | 0.5 and 1.7 s |
| the hot event's worker freezes | 1 | 1.2 s | 1.7 s |
| the leader freezes | 1 | 1.4 s | 7.8 s |
| a log node is killed and wiped | 1 | 2.7 s, though the longest gap was 0.15 s | 2.8 s |
| a log node freezes | 1 | 1.1 s | 2.2 s |

The worker that hosts the huddle was not singled out. At 2d980d9, killing the workers of the hot event and of its wallet together stopped
sales for 6.3 s ([output](fleet/128-workers-faults-2d980d9.txt)), and that was not repeated.

### What snapshots cost

This was measured at the full rate, but on 128 workers packed onto 16 machines, and not on the fleet. Each side had three runs of 20 s
([on](fleet/packed-128.txt), [off](fleet/packed-128-without-snapshots.txt)).

| snapshots | p50 | p99 |
| --- | --- | --- |
| on | 143, 144 and 161 ms | 272, 324 and 844 ms |
| off | 96, 100 and 104 ms | 227, 528 and 758 ms |

The target is at most 20% more at p99. The best runs differ by 20%, the worst by 11%, and the median is lower with snapshots. So stalls decide p99 on both sides, and
**these runs cannot show that the target is met**. The median latency is clearly 45% longer with snapshots, on machines whose cores the workers share.

## One host

Commit 4a84ec7, on a rented 32-core AMD EPYC virtual machine with ten workers, the three log nodes and the driver on it
([output](one-host/final.txt), [journal](../../journal/41-a-second-thread.md)). Later commits mend only corners of Java, and
compile the example to the same jar.

```sh
bin/baton bench --workers 10 --up-flag=--worker-memory=7000 --rate 213500 --warmup 55 --in-flight 100000
```

| scale 1, three runs of 60 s | target | best | median | worst | before, at e6c822b: median |
| --- | --- | --- | --- | --- | --- |
| sold a second | 200,000 | 201,042 | 200,999 | **198,486** | 171,389 |
| p50 | | 60 ms | 73 ms | 545 ms | 82 ms |
| p99, hot and cold alike | 250 ms | 184 ms | 244 ms | **1,270 ms** | 189 ms |
| p99.9 | | 210 ms | 309 ms | 1,344 ms | 248 ms |
| the worst second's sales | | 171,787 | 158,988 | 157,455 | 152,133 |
| CPU for each sale, log included | 100 µs | 82 µs | 83 µs | 93 µs | 83 µs |
| memory | | 61 GB | 61 GB | 62 GB | 73 GB |
| rounds, and re-executions, in a batch | | 7.1 and 5,295 | 7.1 and 6,293 | 7.1 and 26,075 | 7.1 and 5,968 |

**The target is met by the median, with no room to spare.** The host's peak is only about 7% above it, and its speed varies by
as much, so a slow minute leaves a queue that never drains. Of three [earlier runs](one-host/second-thread.txt) at this rate, on
nearly the same code, two had a p99 of 258 and 287 ms, and one fell behind. The limit is still the hot event's engine thread: its
huddle is a third of each batch.

Short runs under overload, in turn, at scale 0.1 with 12 workers:

| sold a second | first | second | third | CPU for each sale |
| --- | --- | --- | --- | --- |
| the baseline, 4cc72ba | 67,342 | 59,941 | 69,064 | 202 to 275 µs |
| e6c822b | 183,973 | 186,620 | 204,942 | 63 to 76 µs |
| 1ee587a | 212,883 | 217,431 | 213,390 | 91 to 95 µs, since its engines poll |
| PostgreSQL 15, serializable | 3,474 | 3,596 | 3,697 | |
| times PostgreSQL (target 60) | 61.3 | 60.5 | **57.7** | |

Other tenants held the machine up most in the first two runs of the older commits, so the third column is the fairest. The 201,000
that Baton sells within 250 ms is **54 to 58 times** PostgreSQL's throughput.

Other profiles had one run of 5 s at each rate, at c1bac8f with ten workers on that kind of host, most with smaller populations
([output](one-host/profiles.txt)).

| profile | reached, a second | target |
| --- | --- | --- |
| `checkout` | 217,000 at peak | |
| `express` | 244,000 at p99 250 ms | 80% of that |
| `all-hot` | 84,000 at p99 84 ms, and 106,000 at peak | 80,000 |
| `uniform` | 189,000, and 262,000 when 320,000 are offered | |
| `stadium` | 62,000, 131,000 and 147,000 as the load rises | never falling |
| `pick` | 16,000, 41,000, 81,000 and 112,000 | never falling |
| `transfers`, and with setters | 325,000 at p99 116 ms; 220,000 at 53 ms | 200,000; 100,000 |
| `tpcc` | 40,000, **36,000 and 48,000**, of 40,000, 52,000 and 70,000 offered | 50,000 |
| `tpcc` on 16 workers, twice, at fe8397d | 51,000 and 52,000; **46,000** and 55,000 when 70,000 are offered, where e6c822b did 42,000 | 50,000 |
| `chains` | 157,000 at p99 134 ms, of 155,000 offered; each worker got 328,000 to 453,000 replies | 150,000 at 250 ms |
| `loops` | 8.2 kB sent for 100 calls, and 87 kB for 1,000 | linear |
| one long workflow a second | checkout's p99 was 63 ms with it, and 68 without | at most twice |
| single calls | 59,000 at p99 227 ms, the highest rate tried | |
| 1,000 requests a second | p50 12 ms, on 3.3 cores | 20 ms |

The same file has one run of each fault at 160,000 requests a second. Sales resumed in 0.82 s after the hot worker's death, 0.36 s after the
leader's, 1.21 s after a freeze and 2.15 s after a log node's death. But **p99 came back in time only after the first**, and in the last two
runs the cluster stayed overloaded, selling 133,000 and 126,000. Other tenants held that machine up for 94 s, against 1 to 24 in the other parts, and
we cannot say how much of the miss is theirs.

Snapshots changed p99 by +13%, -4% and 0% in three pairs of 20 s at 60,000 requests a second on 14 busy cores at 018ab6e
([output](one-host/fourteen-cores.txt)), and by +2% in
one pair at 130,000 on the 32 at d8ffd68. The target is 20%. Without snapshots the collector's pauses are longer, which
flatters this. [The full rate](#what-snapshots-cost) was tried only on 128 workers.

## More workers

Sold a second under overload, at 4a84ec7 on the machines of the main job ([output](fleet/curve.txt)). Each is the median, and the
worst, of three runs of 8 s, at scales from 0.05 to 0.25.

| workers | 1 | 8 | 32 | 128 |
| --- | --- | --- | --- | --- |
| 30% on one event | 60,727 (56,503) | 154,283 (148,403) | 305,312 (303,783) | 393,646 (376,500) |
| uniform | 56,480 (56,413) | 151,012, **one run, unaudited** | 448,612, **one run, unaudited** | 1,027,073 (970,382) |
| 30% on one event, 018ab6e | 38,928 (37,797) | 107,459 (106,074) | 127,336 (118,339) | not run under overload |
| uniform, 018ab6e | 37,661 (37,455) | 98,696 (92,282) | 164,611 (151,855) | 601,061 (496,990) |

The machines had to go back before two of those cells were finished. The runs at 018ab6e were on crowded hosts, so the difference is not all the code's.

### 1,000 workers

Packed onto 16 machines of 8 cores, at 4a84ec7 and scale 0.5. Each figure is the median, and the worst, of three runs of 20 s under overload.
The target is half of what 128 workers sell there, with 256 MB for a small worker.

| | sold a second | share | most that a small worker was ever resident | the hot event's worker is killed |
| --- | --- | --- | --- | --- |
| [128 workers](fleet/packed-128.txt) | 356,566 (344,507) | | | |
| [1,000, all small](fleet/packed-1000-all-small.txt) | 96,924 (75,338) | **27%** | 237 MB | no sales in the 3 s that were left; the audit passed |
| [996 small and four of 4 GB](fleet/packed-1000-four-large.txt) | 181,457 (172,595) | 51% | 248 MB | sales resumed in about 7 s; the audit passed |

So **small workers alone miss the target**, and with four large ones it is met with nothing to spare: an hour earlier, on other machines, it was
[202,636](fleet/packed-1000-first-hubs.txt) against [406,038](fleet/packed-128-first-hubs.txt), or 49.9%. A small worker has room for only a small huddle,
and no optimising compiler to run it with.

In a round, most workers send one packet, and each of 32 hubs sends 62. The leader speaks to 62 workers. One machine that loses half its time to
steal slows the whole packed cluster several times over. [The journal](../../journal/44-thousand-workers.md) has the steps from 14%, and what broke.

## What a batch costs

A batch of *n* requests takes *rounds × round time + n × serial time*. The serial time is what one worker must do
while the others wait, spread over all requests. At a steady rate *λ*, a batch holds what arrived during the last one, so

> batch time = rounds × round time ÷ (1 − λ × serial time)

and the median latency is two batches. On the 128 machines a light round takes 3 to 4 ms, and a batch has seven. The serial time is fitted to each run.

| 216,000 requests a second | round | serial time | batch time | median latency |
| --- | --- | --- | --- | --- |
| first run | 3.5 ms | 2.0 µs | 43 ms | 87 ms |
| second run | 3.5 ms | 1.8 µs | 41 ms | 80 ms |
| third run | 3.5 ms | 1.4 µs | 35 ms | 70 ms |
| a data centre's network, **projected** | 0.3 ms | 1.8 µs | 3.4 ms, so the least of 12 ms | 25 to 35 ms |

That puts the ceiling at 500,000 to 700,000 requests a second for any number of workers. Under overload we measured about 420,000, or 2.4 µs,
with fewer buyers and 12 rounds in a batch, so the model is somewhat hopeful there. The projection says nothing about pauses, which decide p99.

## Against plain Java

`benchmarks/peers/plain-java/run.sh` runs the example's own classes, uncompiled, on one thread with hash maps and no disk,
network or rollback. In three runs it sold **330,000 to 417,000 a second** with 400,000 buyers, and 314,000 to 356,000 with
10 million, on an Intel Xeon that had other work ([output](one-host/fourteen-cores.txt)).

So one plain thread sells more than Baton does on 32 cores, and about as much as it does at its peak on 128 machines, with
3 µs for a sale against 80 to 150. What Baton adds is durability, failover, exactly-once requests, and data that need not fit in one heap.
[The journal](../../journal/20-judging-the-compiler.md) says how much of the difference is the compiled code's own.

## Faults and overload

[results/failover](failover/README.md) has failover times, overload, and a kill with 1.8 million continuations in
flight. [results/scheduling](scheduling/README.md) counts the rounds and work of each scheduling policy.
