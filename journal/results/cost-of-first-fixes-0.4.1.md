# What the first fixes for 0.4.1 cost on the main job

**At 200,000 sales a second, a sale takes about 11% more processor time** (98.8 µs against 88.6, nearly all of it in the workers, and about 9% more in the opening), other events' median wait is 5 ms longer, and far more requests are retried at the peak.
The p99s, the hot event's median, the peak and its processor time differ by less than the width of the old commit's range, though every new run took more processor time at the peak than any old one.

The old commit is bec99a1b and the new one 0fc1b51e. They took turns, old first, three times each, on one newly rented host with 32 AMD EPYC cores and 128 GiB, as root, on Java 25.0.3.
Each ran its own driver, whose sources are the same in both. Every run that was started is here, and **all six audits passed.** The causes were not looked for.

```sh
bin/baton bench --opening --idle 80 --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --rate 213000,213000,480000 --seconds 10,30,8
```

This is the command of the timings of 0.4.0, with 80 s of quiet for 120, stages of 10, 30 and 8 s for 60, 60 and 10, and no lone checkout. So compare these figures only with each other.
Latencies are p50/p99/p99.9 in ms. *µs* is the processor time for a sale, with the log's part in brackets. *Stolen* is the core-seconds that other tenants took in the whole command, and its seconds.

| the median run, and the range | bec99a1b | 0fc1b51e |
| --- | --- | --- |
| 200,000 sold a second: the hot event's median, ms | 27.0 (26.5 to 32.0) | 32.0 (30.5 to 36.4) |
| its p99 | 73.2 (62.7 to 89.6) | 68.6 (68.6 to 73.2) |
| other events' median | 25.2 (25.2 to 29.6) | **30.5** (29.1 to 34.3) |
| their p99 | 60.4 (58.9 to 88.6) | 66.0 (65.0 to 69.6) |
| µs a sale | 88.6 (87.7 to 93.0) | **98.8** (97.9 to 103.0) |
| the peak, sold a second | 321,898 (299,336 to 335,266) | 342,575 (283,953 to 345,466) |
| µs a sale at the peak | 66.3 (63.6 to 68.2) | 69.7 (68.6 to 77.4) |
| retries at the peak | 0 (0 to 3,100) | **69,600** (31,100 to 79,200) |

## 30 s at 213,000 requests a second

No request was retried or left unanswered.

| round | build | seed | stolen | sold a second | hot | cold | worst second's p99 | µs | audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 254954080965552 | 26 in 214 | 200,574 | 32.0/62.7/76.3 | 29.6/58.9/73.7 | 79.9 | 93.0 (12.9) | passed |
| 1 | 0fc1b51e | 66891179723768 | 16 in 212 | 200,514 | 36.4/73.2/98.3 | 34.3/69.6/85.5 | 98.8 | 103.0 (12.3) | passed |
| 2 | bec99a1b | 216253488289952 | 3 in 209 | 200,677 | 26.5/89.6/152.6 | 25.2/88.6/151.6 | 165.9 | 87.7 (11.5) | passed |
| 2 | 0fc1b51e | 172895133401506 | 18 in 208 | 200,603 | 32.0/68.6/89.6 | 30.5/65.0/87.6 | 91.6 | 97.9 (11.7) | passed |
| 3 | bec99a1b | 203052765654296 | 2 in 206 | 200,548 | 27.0/73.2/114.2 | 25.2/60.4/113.2 | 118.8 | 88.6 (11.2) | passed |
| 3 | 0fc1b51e | 42197154267011 | 7 in 205 | 200,458 | 30.5/68.6/122.4 | 29.1/66.0/123.4 | 142.3 | 98.8 (11.8) | passed |

## The peak: 8 s at 480,000

That is more than either can serve, so waits are seconds long, and some requests were unanswered when the stage ended.

| round | build | sold a second | µs | retried | unanswered |
| --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 335,266 | 66.3 (6.3) | 3,100 | 44,425 |
| 1 | 0fc1b51e | 283,953 | 77.4 (6.2) | 79,200 | 592,936 |
| 2 | bec99a1b | 321,898 | 63.6 (6.2) | 0 | 28,599 |
| 2 | 0fc1b51e | 345,466 | 68.6 (5.3) | 69,600 | 23,523 |
| 3 | bec99a1b | 299,336 | 68.2 (6.0) | 0 | 517,745 |
| 3 | 0fc1b51e | 342,575 | 69.7 (5.3) | 31,100 | 0 |

## The opening's 10 s, which came first

It is too early and too short for the rules of an opening. Every run kept up from second 2.

| round | build | sold a second | hot | cold | µs | retried |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | bec99a1b | 199,945 | 57.1/934/1573 | 50.7/897/1532 | 115.8 (16.9) | 111,900 |
| 1 | 0fc1b51e | 199,777 | 48.4/549/651 | 44.3/455/582 | 117.3 (14.5) | 26,400 |
| 2 | bec99a1b | 200,163 | 39.2/385/473 | 32.3/371/477 | 107.5 (13.5) | 10,200 |
| 2 | 0fc1b51e | 199,565 | 47.6/537/680 | 43.8/461/619 | 120.5 (15.4) | 125,700 |
| 3 | bec99a1b | 200,004 | 34.6/518/606 | 31.6/473/557 | 107.5 (14.7) | 57,500 |
| 3 | 0fc1b51e | 199,825 | 42.5/541/635 | 38.9/469/586 | 117.2 (13.9) | 68,600 |
