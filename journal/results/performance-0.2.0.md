# Performance at 0.2.0

The page on performance as it was for 0.2.0 and 0.2.1, with the targets and the commit of each run. [The present page](../../docs/performance.md) has the commands.

The job is the ticket example's checkout: four seats, 30% of requests on one event, 40 million buyers, 100 million
wallets and 60 million seats (scale 1). The number is checkouts sold a second, durably acknowledged, at a stated latency.
[The benchmark's page](../../benchmarks/README.md) has the rules and commands, and [results/speed](speed) the raw output.

A range covers every run of that figure, a miss is in bold, and a figure passed its audit unless it says otherwise. A "machine" is a rented virtual
one of four AMD EPYC cores, whose traffic goes through tunnels. Such machines differ by a factor of two, and from minute to minute, so compare only runs that took turns.

## The main job

| | target | reached | commit, and runs |
| --- | --- | --- | --- |
| 128 machines, scale 1 | 200,000 at a p99 of 250 ms | 203,164 to 203,951, at **391 to 451 ms** | d22eae9, three of 60 s |
| 128 others | | 203,194 to 203,317, at **307 to 406 ms** for one driver of four; unaudited | a4dcae8, three of 60 s |
| their peak | 500,000 | **230,612 to 248,093**, where 6c2e9c7 sold 272,923 to 292,795, unaudited | a4dcae8, three of 20 s |
| twelve machines with a worker each, scale 1 | 200,000 at 250 ms | 199,113 to 201,234, at **490 to 2,343 ms** | 5b4c4a5, three of 60 s |
| the same machines with two workers each | | 200,586 to 200,789, at 201 to **277 ms** | fbce3f4, three of 60 s |
| twelve others with a worker each, scale 0.25, half the runs beside a backup | | 200,279 to 200,824, at 177 to 369 ms | fbce3f4, six of 30 s |
| twelve in three zones, 2 ms further apart | | 200,485 at 660 ms, and 141,345 at 393 ms | 5b4c4a5, one of 40 s each |
| one 32-core host, scale 1 | 200,000 at 120 ms, 45 µs of CPU each, and 32 GB | **196,935 at 2,982 ms, 88 µs and 43.8 GB** | 22cf1fa, one of 60 s, disturbed by other tenants |
| its peak, at scale 0.1 | 100 times PostgreSQL's 3,749 | **172,605 to 203,008, or about 53 times**, at 74 to 85 µs each. The baseline 4cc72ba sold 59,265 to 75,364 in turn | 2dbcad3, three of 15 s |
| the same on another host, in turn with 6c2e9c7 | | 177,359 to 211,560, unaudited, against 194,254 to 217,628 | 2dbcad3, three |
| one worker | twice 6c2e9c7 | 104,198 to 111,024, which is **1.3 to 1.7 times** | 22cf1fa, three of 4 s, in turn |
| 1,000 workers on 16 machines of 8 cores, four of them large | 200,000 | **106,178 to 142,481** | just before a93c397, three of 20 s |
| the same, all small | 120,000 | **43,092 to 56,816**; sales resumed 3.1 s after a kill | a93c397, three of 20 s |

## Mixed traffic

Answers a second, flat out. Unless a row says so, these runs did not check the replies; [others did](../71-two-schedulers.md).

| | target | reached | commit, and runs |
| --- | --- | --- | --- |
| `onsale` on 128 machines | 200,000 at 500 ms | **94,901** | a4dcae8, one |
| `festival` on 128 machines | 200,000 at 500 ms | **122,587**; offered 205,000, it answered 116,054, and once **59,498, with 14.5 s of silence** | a4dcae8, three |
| `onsale` on one 32-core host, with every reply checked | | 69,117 to 75,407 and silent for 0.4 s, against 51,440 to 54,296 and 2.0 to 2.4 s for 6c2e9c7 | 2dbcad3, three, in turn |
| on nine machines: `checkout`, `onsale-with-reports`, `hot-buyers`, `festival` | -, 100,000, 85,000, 85,000 | 140,215; 109,801; **83,882**; **76,873** | d22eae9, one each |
| `exchange`, `shop`, `social`, `provenance` | 120,000, 35,000, 60,000, - | **60,954**; 49,030; **23,120**; 18,696 | d22eae9, one each |

The last two rows are up to two fifths below [the runs at 4d66de2](../71-two-schedulers.md), on other machines. In turn on one host, the code before and after this round's changes answered alike: 105,350 and 111,859 against 95,341 and 113,717
for `exchange`, and 43,565 and 37,262 against 47,803 and 36,979 for `social`.

## Faults, storage and the other features

- [Faults on twelve machines](../93-faults-on-twelve-machines.md): sales stop for about 1.3 s when a worker dies or freezes, and 2.35 s when a zone is cut off. A cut that takes both copies of a
  partition stops them for **3 to 46 s**. After a power loss everywhere, workers serve 6.1 s after they are started.
- [Storage](../75-smaller-stores.md): a sale adds about **395 bytes** to the stores, against a target of 350. In an hour with expiry on, the workers' memory and every disk stayed flat.
- [A backup](speed/backup-at-the-full-rate.txt) at the full rate changed p99 by 0.6, **1.9** and 0.8 times in three pairs of runs.
- The benchmark's audit, which reads everything back, takes **27 to 31 s where 6c2e9c7 took 8 to 9**. We have not looked for the cause.
- Timers, effects, reads and tracing cost the main job [under 1% in two pairs of runs](deferral/new-features.txt), and a third pair was disturbed.

## What limits it

A batch's phases follow one another, and each waits for its slowest worker. A batch takes *rounds × round time + requests × serial time*, and holds what arrived during the last one. So at a steady rate *λ*,

> batch time = rounds × round time ÷ (1 − λ × serial time)

and the median latency is about two batches. Checkouts need seven rounds, which take about 3 ms each among twelve machines, and 8 ms among 128. The serial time is about 3 µs a request on 128 machines. Half of it is the hot
huddle's one thread, and a quarter the step that the hot event's owner runs for each hot checkout. With few workers, the work that they share matters more, at about 25 µs a request in all.
[The journal](../92-a-quicker-hot-path.md) has the evidence, and what we tried.

For scale, the example's own classes sell [330,000 to 417,000 a second](first-scheduler.md#against-plain-java) on one plain thread, with no disk, network or rollback. [The first scheduler](first-scheduler.md) was quicker at the peak
of pure checkouts on many machines, and [up to 200 times slower](../71-two-schedulers.md) on mixed traffic.

## The README's ranges for mixed traffic

Answers a second on nine of the small machines, flat out. Each range covers the runs at 4d66de2 and d22eae9, on several sets of machines. Most did not check the replies.

| checkouts alone | checkouts with rare, long reports | an exchange | a shop | a social network |
| --- | --- | --- | --- | --- |
| 140,000 to 181,000 | 110,000 to 142,000 | 61,000 to 100,000 | 49,000 to 75,000 | 23,000 to 40,000 |
