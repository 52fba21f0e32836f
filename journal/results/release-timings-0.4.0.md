# The timings of 0.4.0 on one host

Each section, and the first round of the first, had a newly rented host with 32 AMD EPYC cores and 128 GB, and ran as root. Every run that was started is here. Every audit passed, and every mix had all its replies checked.
[The manual](../../docs/performance.md) has the commands. Latencies are p50/p99/p99.9 in ms. *Stolen* is the core-seconds that other tenants took in the whole command, and its seconds.

## The release in turn with 0.3.1, the baseline and PostgreSQL

The product is 4f3988b57, as built from 4d3dfb929, which differs only in documents. One driver timed it and 5fcdb458. The minute of 0.4.0 follows its opening, and that of 0.3.1 a warm-up of at most 45 s and a stage of 4 s.

| build | seed | stolen | sold at 213,000 | hot | cold | worst second | µs | GB | lone: hot, cold | peak | µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5fcdb458 | 1466476527927 | 1,205 in 254 | 202,356 | 110/836/983 | 110/831/983 | 1,221 | 84.9 | 37 | 9.2/22, 11.3/31 | 216,226 | 86.4 |
| 4f3988b57 | 275925476643372 | 912 in 363 | 200,890 | 47/2507/2720 | 39/2408/2621 | 2,769 | 80.3 | 44 | 4.0/18, 5.9/14 | 287,292 | 68.9 |
| 5fcdb458 | 7533240439971 | 192 in 235 | 200,654 | 82/156/257 | 82/156/256 | 301 | 93.2 | 38 | 9.2/25, 11.3/25 | 279,692 | 80.0 |
| 4f3988b57 | 61833590856464 | 314 in 364 | 200,564 | 28/116/169 | 26/110/169 | 195 | 87.8 | 44 | 3.8/9.2, 5.1/14 | 321,027 | 69.8 |
| 5fcdb458 | 92227767315192 | 3 in 215 | 200,557 | 63/112/276 | 63/112/274 | 317 | 81.7 | 38 | 7.0/43, 8.3/23 | 348,652 | 63.9 |
| 4f3988b57 | 70939397058645 | 7 in 361 | 200,632 | 27/89/162 | 25/83/161 | 181 | 87.9 | 45 | 4.1/7.9, 5.8/23 | 313,520 | 66.7 |

- **The p99 of 2,507 ms is not explained.** That minute had 115,100 retries, and stolen time was not yet traced by the second.
- In the later two minutes of 0.4.0, only 1 core-second was stolen. Most seconds had a p99 of 45 to 70. Both had a bad stretch near their end: 195 135 116 130 146 172 from second 54, and 163 159 181 from second 55. So that is probably ours, and its cause was not looked for.
- The peak of 0.4.0 came after about 26 million requests, and that of 0.3.1 after at most about 24.

| round | 4cc72ba: seed | stolen | peak | µs | lone median: hot, cold | PostgreSQL | clients | p50/p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 154332180806128 | 78 in 74 | 74,422 | 194.4 | 12.4, 12.8 | 3,209 | 16 | 1.19/43 |
| 2 | 244697571687650 | 9 in 73 | 72,406 | 191.2 | 15.8, 15.7 | 3,591 | 4 | 0.82/4.8 |
| 3 | 31028812415789 | 1 in 69 | 76,283 | 185.8 | 14.8, 14.3 | 3,316 | 4 | 0.88/5.4 |

## Openings

Those of db0141169 shared a host. The last three are the runs above, with `--in-flight 100000`.

| build | after | seed | stolen | keeps up from | first five seconds | p99 | from the tenth | hot | cold | retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| db0141169 | start | 74016116844036 | 3,257 in 480 | never | 94,528 | for ever | for ever | a median of 12,648 | 12,583 | 46,957,700 |
| db0141169 | start | 248544182599365 | 465 in 407 | 2 | 198,780 | 283 | 113 | 34/291/502 | 30/279/457 | 6,700 |
| db0141169 | deploy | 114608988797557 | 393 in 500 | 1 | 198,676 | 320 | 406 | 72/322/393 | 67/319/381 | 0 |
| 4f3988b57 | start | 144489665065850 | 1,148 in 345 | 2 | 194,425 | 426 | 373 | 71/463/618 | 59/414/557 | 158,700 |
| 4f3988b57 | start | 275925476643372 | 912 in 363 | 3 | 173,930 | 946 | 1,122 | 56/991/1237 | 48/922/1180 | 927,100 |
| 4f3988b57 | start | 61833590856464 | 314 in 364, but 2 in the minute | 2 | 199,012 | 336 | 193 | 28/348/573 | 26/330/549 | 74,500 |
| 4f3988b57 | start | 70939397058645 | 7 in 361 | 2 | 198,609 | 201 | 129 | 27/209/401 | 25/195/416 | 10,500 |

The first sold 146,442 a second, and left 2,617,338 unanswered. The manual's charts were redrawn from printed figures, in the layout of `baton bench`. These are the last run's thousands sold, p50 and p99:

```text
165 229 203 189 208 204 201 199 203 200 200 198 201 201 202 198 200 198 207 202 201 201 200 201 199 202 203 201 199 201 201 201 201 200 200 200 201 201 200 200 200 198 203 198 202 202 201 197 202 200 197 205 202 198 204 198 202 200 199 202
228 36 28 31 27 28 26 26 27 28 27 27 30 33 26 27 25 27 28 23 25 26 24 25 24 24 23 24 25 24 24 24 26 24 24 24 24 24 23 23 23 24 22 24 24 24 23 25 29 26 26 25 27 24 24 23 23 24 24 24
528 153 79 83 80 65 68 59 80 68 67 70 124 80 61 59 56 128 95 49 54 53 76 50 51 45 52 51 52 47 48 50 114 47 47 48 61 93 47 47 46 56 42 52 49 48 46 113 66 54 54 61 85 47 44 57 56 45 48 48
```

The sweep followed the fourth, for 6 s at each rate:

| offered | 25,000 | 50,000 | 100,000 | 160,000 | 213,000 | 270,000 | 320,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| sold | 23,678 | 46,951 | 94,396 | 150,160 | 198,886 | 256,585 | 297,067 |
| p50/p99 | 14.6/33 | 15.2/33 | 24/51 | 49/138 | 66/170 | 53/173 | 101/270 |

Faults followed the first three, once each, in the fourth second of 6 to 15 at 213,000. No stage ended with the five calm seconds that count as a recovery, and most were too short for that.

| after opening | fault | gap, s | hot stall, s | longest wait | p99 before | p99 from the noise's third second |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | `kill:hot` | 0.79 | 0.86 | 4,719 | 251 | |
| 1 | `kill:leader` | 1.72 | 1.80 | 9,175 | 1,171 | |
| 1 | `kill:worker` | 1.20 | 1.29 | 8,716 | 582 | |
| 1 | `freeze:worker` | 0.60 | 0.61 | 4,620 | 1,204 | |
| 2 | `noise:log` | 0.00 | 0.01 | 117 | 56 | 68 |
| 2 | `noise:leader` | 0.43 | 0.43 | 1,991 | 54 | 987 |
| 2 | `noise:hot` | 0.13 | 0.35 | 1,876 | 59 | 934 |
| 2 | `noise:worker` | 0.38 | 0.49 | 1,425 | 57 | 124, and 51 from the tenth |
| 3 | `deploy` | 0.03 | 0.26 | 1,573 | 260 | |
| 3 | `leave:hot` | 0.01 | 0.03 | 227 | 62 | |
| 3 | `join` | 0.01 | 0.02 | 127 | 55 | |
| 3 | `kill:log` | 0.00 | 0.06 | 272 | 62 | |

## Mixes and profiles

One pair each, so a few percent mean nothing. Each version drove its own mixes, from seed 7101, and one driver drove the profiles.

| | 5fcdb458 | p50/p99 or µs | stolen | 3e497c388 | p50/p99 or µs | stolen |
| --- | --- | --- | --- | --- | --- | --- |
| `onsale-long` | 137,361 | 231/1299 | 51 | 233,048 | 90/284 | 5 |
| `signup` | 112,057 | 317/795 | 2 | 115,300 | 263/778 | 1 |
| `all-hot` | 167,043 | 227/486 | 6 | 160,907 | 233/447 | 0 |
| `raffle-long` | 6,990 | 1092/8096 | 1 | 7,916 | 317/3668 | 10 |
| `provenance` | 20,332 | 1724/4950 | 357 | 45,950 | 119/1429 | 4 |
| `loops` | 1,667 | 3,822 | 167 | 3,254 | 2,135 | 1 |
| `tpcc` | 85,300 | 189.7 | 5 | 100,725 | 194.5 | 23 |
| `chains` | 111,150 | 137.5 | 3 | 119,036 | 153.8 | 4 |

## Five minutes, and the rest

These are of 4f3988b57. Thirty minutes did not fit: a command could last 15, and the 85 GB of free disk would have filled in about seven.
Seed 1171308392117 sold 201,290 a second, with hot 42/524/1245 and cold 40/365/1122, at 94.6 µs. The first minute has the backlog of a warm-up without a rehearsal. Dismissals were not counted.

| minute | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| the median second's p99 | 103 | 140 | 132 | 95 | 102 |
| the worst second's | 1,761 | 344 | 295 | 387 | 387 |
| stolen | 42 | 93 | 61 | 7 | 11 |
| the host's anonymous memory, GB, with the driver | 28.6 | 31.1 | 33.4 | 35.5 | 37.9 |
| its disk, GB, from 24 before the start | 42 | 54 | 67 | 79 | 91 |

**Memory rose steadily,** and we did not find out how much of that is the driver's, or heaps growing to their limits.

- `sell-out:3000000`, seed 7102, nothing stolen: 422,765 answers a second over 4.3 s, at 69/296/584. Committed checkouts had a p99 of 605.
- `processes.sh 8 0`, seed 117741500235471, 1 stolen: 200,788 sold, hot 21.6/52/91 and cold 20.1/51/89. The peak was 374,529, at 53.8 µs without the log.
- `leaving.py sql --workers 8 --worker-memory 5000 --scale 0.05 --rate 53000 --seconds 20` **gave no lag.** Its sale of 49,881 a second had passed its audit when our limit of 150 s ended the script. Whether the sync was behind is not known. Its killed leader stopped answers for 0.53 s, and the longest wait was 831 ms.

## Not measured

Five runs of any fault, or of an opening after a deploy; 16 to 32 workers and back; a lone read; 20 independent calls; other profiles' openings.
