# A timing of 0.4.1 on one host, which gave no comparison

**These runs do not show whether 0.4.1 is faster or slower than bec99a1b.** Other tenants took 22 to 33% of the host's time in four of the six runs, and all three of the new commit's are among them.
Its only run that finished **sold 53,614 a second where 200,000 were wanted,** with a third of the time stolen. That is the likely cause, but the old commit finished no run under such theft, so a regression is not ruled out.
**No mix or other profile was timed,** for lack of time.

The old commit is bec99a1b and the new one 988b5f60. They took turns, old first, three times each, on one newly rented host with 32 AMD EPYC cores and 128 GiB, as root, on Java 25.0.3.
The new commit's driver drove both. Every run that was started is here.

```sh
NEW/bin/baton bench --baton VERSION --opening --idle 70 --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 \
  --rate 213000,213000,100,520000,213000,213000 --seconds 10,30,4,8,6,6 --fault none,none,none,none,kill:worker@2,kill:hot@2
```

The peak comes before the kills, so that no freshly started worker serves it. Latencies are p50/p99/p99.9 in ms. *µs* is the processor time for a sale, with the log's part in brackets.
*Stolen* is the core-seconds that other tenants took in the whole command, and its seconds. *For ever* means that the request was unanswered when its stage ended.

| round | build | seed | stolen | share | audit |
| --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 18338251755633 | 402 in 283 | 4% | passed |
| 1 | 988b5f60 | 63980041950676 | 2,918 in 274 | **33%** | passed |
| 2 | bec99a1b | 197562514589442 | 54 in 269 | 0.6% | passed |
| 2 | 988b5f60 | lost | 3,119 in 330 | **30%** | **no result** |
| 3 | bec99a1b | lost | 2,351 in 330 | **22%** | **no result** |
| 3 | 988b5f60 | lost | 2,312 in 330 | **22%** | **no result** |

The last three were stopped at a limit of 330 s, which was only a sixth more than a run needs. Their output was to be printed at the end and is lost, so it is not known how far they came.
Nor was it checked that a stopped run's nodes had ended before the next began.

## 30 s at 213,000 requests a second

| round | build | sold a second | hot | cold | worst second's p99 | µs | retried | unanswered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 200,608 | 60.2/221.2/290.8 | 52.5/194.6/270.3 | 294.9 | 88.1 (13.2) | 0 | 0 |
| 1 | 988b5f60 | **53,614** | for ever | for ever | for ever | 191.8 (20.9) | 3,951,400 | 4,722,872 |
| 2 | bec99a1b | 200,882 | 28.4/89.1/153.6 | 26.2/81.9/152.6 | 166.9 | 86.6 (11.5) | 0 | 0 |

## A lone checkout: 4 s at 100 a second

| round | build | hot | cold |
| --- | --- | --- | --- |
| 1 | bec99a1b | 4.1/10.1/14.5 | 6.2/20.4/29.4 |
| 1 | 988b5f60 | **117.2**/577.5/614.4 | **133.1**/589.8/651.3 |
| 2 | bec99a1b | 4.2/11.3/52.5 | 6.7/41.2/56.6 |

## The peak: 8 s at 520,000

| round | build | sold a second | µs | retried | unanswered |
| --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 310,102 | 64.9 (7.1) | 177,000 | 875,595 |
| 1 | 988b5f60 | **96,991** | 120.2 (12.0) | 9,200 | 3,951,444 |
| 2 | bec99a1b | 326,265 | 63.5 (5.3) | 183,500 | 758,887 |

## The kills: 6 s each at 213,000

The first killed worker was back before the second kill's stage.

| round | build | victim | sold a second | longest gap, s | longest wait, s | retried | unanswered |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | an ordinary worker | 200,555 | 0.20 | 0.86 | 1,293 | 0 |
| 1 | 988b5f60 | | **61,855** | 1.28 | **for ever** | 127,724 | 823,619 |
| 2 | bec99a1b | | 200,507 | 0.11 | 0.77 | 2,100 | 0 |
| 1 | bec99a1b | the hot event's | 200,382 | 0.23 | 1.56 | 2,016 | 0 |
| 1 | 988b5f60 | | 165,863 | 0.52 | 2.23 | 2,952 | 0 |
| 2 | bec99a1b | | 125,588 | 0.33 | 3.23 | 95,500 | 0 |

## The opening's 10 s, which came first

It is too early and too short for the rules of an opening.

| round | build | keeps up from second | sold a second | hot | cold | µs | retried | unanswered |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 4 | 199,222 | 510/1352/1630 | 455/1278/1516 | 107.6 (13.7) | 507,900 | 0 |
| 1 | 988b5f60 | **never** | **17,292** | for ever | for ever | 829.2 (63.3) | 6,700 | 1,737,218 |
| 2 | bec99a1b | 2 | 200,189 | 40.7/655/782 | 36.4/602/729 | 106.1 (13.5) | 237,100 | 0 |

## One later run, on another host

To look for that regression, b5458499 then ran once on an idle host of 32 cores, with no old commit beside it. It did not collapse, and its audit passed.

```sh
bin/baton bench --workers 10 --scale 0.03 --bulk 100 --in-flight 100000 --warmup 20 --rate 213000,100,520000 --seconds 8,3,5
```

| offered | sold a second | hot | cold | µs |
| --- | --- | --- | --- | --- |
| 213,000 | 202,033 | 24.7/89.6/110.1 | 22.4/75.8/97.3 | 92.7 (9.6) |
| 100 | 93 | 5.3/24.7/24.7 | 7.6/39.4/62.2 | |
| 520,000 | 346,018 | | | 68.2 (5.5) |

So the targets of a p99 of 40 ms and a peak of 450,000 are missed. [Pages 660](../660-what-a-host-still-spends.md) and [670](../670-the-wait-outside-the-engine.md) say what stands in the way.
