# The main job on one host, while 0.4.0 was built

A rented host with 32 AMD EPYC cores and 128 GB ran the workers, three log nodes and the driver, at scale 0.05. Each group of six runs had a new host. Every audit passed.
**Other tenants spoilt about half of the runs.** *Waited* is how long the host's cores waited for them in the whole run, in core-seconds; under 20 is quiet. So most figures here are single runs.
Latencies are the p50 and p99 in ms, and µs are the processor time of a sale, with the log. [The decisions](../500-where-the-time-goes-on-one-host.md) say what follows from them.

## The opening

```sh
bin/baton bench --opening --workers 10 --scale 0.05 --bulk 100
```

| build | differs from the rules | waited | keeps up from second | sold a second in the first five | p99 of all | worst p99 from the tenth second |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.1, [three earlier runs](opening-and-noise.md) | | | 15 to 18 | 23,024 to 37,736 | 8,061 to 10,355 | 8,192 to 10,420 |
| the first rehearsal | 20 s | 181 | 2 | 197,422 | 365 | 266 |
| 9d0a6d0d, by majority, less inlining | 20 s, after 100 | 208 | 2 | 193,496 | 1,040 | 241 |
| af130b7f, by majority | 12 s, after 85 | 3 | 2 | 199,591 | 582 | 62 |
| 4216f9d4 with *relief* | **nothing** | 8 | **2** | 199,137 | **142** | **91** |

*Relief* is a change that has a busy host always hand its encoding to another thread. It is not in the product. The rules ask for the worst of five openings, and only the last run followed them.
Its seed was 258492311682524, and its workers were warm after 57 to 68 s. Over the minute, hot requests waited 42 and 182 ms, and cold ones 39 and 99, at 84.4 µs. Its first seconds sold 186, 196, 211, 203 and 201 thousand. Each second's p99 was:

```text
317 255 144 95 78 92 75 84 84 67 74 71 84 67 72 72 69 66 59 67 67 73 80 70 62 64 68 72 63 66 66 75 77 75 69 79 76 81 77 86 89 90 85 82 78 76 74 76 68 69 71 74 66 66 76 71 78 78 74 77
```

## The steady rate, a lone checkout and the peak

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,213000,100,450000 --seconds 3,8,4,10
```

Stages lasted 4 to 15 s, and the warm-up 25 or 30. It stood in for the rehearsal, which was off. The JIT still took 2 to 9 µs of each sale. "By majority" is `commitByMajority=true`, which was not yet the default.

| host | build | waited | 213,000: hot | cold | µs | lone p50: hot, cold | peak, thousands | µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| B | streamed batches and the first new admission | 15 | 58, 100 | 56, 96 | 95.6 | 8.6, 11.6 | 292 | 83.6 |
| B | streamed batches, by majority | 67 | 54, 103 | 48, 95 | 101.1 | 7.0, 10.0 | 264, of 400 offered | 87.4 |
| B | 53f78106: streamed batches, digests from the undo log | 6 | 57, 93 | 52, 89 | 87.8 | 8.5, 11.5 | 279, profiled | 87.2 |
| C | 9d0a6d0d, by majority | 2 | 46, 93 | 39, 81 | 94.6 | 5.5, 7.7 | 282 | 85.3 |
| D | 0.3.1 | 257 | 91, 155 | 91, 155 | 94.1 | | 281 | 76.9 |
| D | af130b7f, by majority | 235 | 78, 165 | 57, 124 | 91.6 | | 234 | 83.8 |
| E | 0.3.1 | 752 | 358, 651 | 358, 651 | 91.7 | 11.7, 15.8 | 232 | 85.6 |
| E | 0183f032 | 709 | 111, 195 | 92, 172 | 86.8 | 11.1, 13.8 | 213 | 84.5 |
| E | 0.3.1 | 1,335 | sold only 170,000 | | 97.8 | 17.9, 21 | 133 | 104.4 |
| E | 0183f032 | 615 | 121, 203 | 98, 195 | 82.5 | 10.4, 14.4 | 223 | 78.9 |
| E | 0.3.1 | 541, with the next | 111, 174 | 111, 174 | 98.2 | 12.4, 15.9 | 260 | 82.4 |
| E | 0183f032, `--whole-posts` | | 72, 140 | 72, 140 | 85.5 | 10.7, 14.7 | 276 | 71.2 |
| E | 0183f032 | 339 | 75, 155 | 62, 134 | 88.2 | 10.5, 14.0 | 238 | 82.4 |
| F | 4216f9d4 with relief, and the JVM's usual inlining | 849 | sold only 165,000 | | 102.2 | | 204 | 87.9 |
| F | 0daa1aa1 | 963 | 105, 528 | 89, 236 | 82.6 | | 219 | 80.3 |
| F | 4216f9d4 with relief | 102 | 38, 126 | 36, 84 | 81.9 | 6.8, 9.7, after the opening | 289 | 69.1 |
| F | 0.3.1 | 2 | 77, 238 | 77, 236 | 95.4 | | 316 | 73.6 |
| F | 4216f9d4 with relief, by majority | 1 | 26, 64 | 25, 60 | 82.8 | 4.5, 7.0 | | |

**The peak did not rise, and in these runs it is about 0.9 of 0.3.1's.** All of them came before bfa1c015, which keeps the driver's batches full.

## What each change gained

These compare single runs on one host, so a few percent mean nothing.

| change | without | with | compared |
| --- | --- | --- | --- |
| the rehearsal | keeps up from second 15 to 18 | from second 2 | on different hosts |
| digests from the undo log | hosts 25.1 µs, encoders 2.8 | 16.0 and 1.5 | B's first and third rows |
| commits by majority | an append 14.1 ms, a commit 24.0; alone, an append 4.6; the log 11.6 µs | 3.3, 12.9; 1.3; 12.6 | B's first and second rows |
| streamed batches | at 213,000 a median of 72 ms; the peak 276,000, with 6.0 µs of HTTP | 75 hot and 62 cold; 238,000, with 10.2 | E's last two rows |
| turns paced by a packet's price | 33 hot and 31 cold, p99 61, 68.4 µs; the peak 299,000 | 25 to 29 and 18 to 19, p99 44 to 58, 86 to 91 µs; 289,000 | stages of one cluster, by majority, without the JIT's time; waited 2 |
| two hops for a predicted request | 1,542 bytes a sale between workers | 913 | 9d0a6d0d and 0183f032, so with other changes |

## Noise, deaths and floods

Each is one stage of 6 to 12 s at 213,000, with each second's p99.

| fault | build | the p99 of each second | longest gap, s |
| --- | --- | --- | --- |
| a noisy log node, from second 2 | 4216f9d4 with relief, by majority | 39 50 47 49 48 42 72 51 | 0.01 |
| a log node killed in second 4 | the first spools | 130 76 87 170 194 179 93 | 0.02 |
| a log node frozen in second 4 | the first spools | 93 96 101 54 92 61 178 | 0.01 |
| a noisy leader, from second 3 | af130b7f, by majority | 56 60 372 1019 1466 1531 385 70 62 | 0.23 |
| a noisy leader, from second 4 | the first rests | 114 115 113 286 749 1507 2539 2523 1417 946 272 128 | 0.23 |
| a noisy hot host, from second 4 | the first rests | 100 90 92 376 692 917 182 149 101 96 123 91 | 0.16 |
| another noisy worker, from second 4 | the first rests | 94 84 101 514 843 1155 143 169 100 92 103 99 | 0.17 |
| a worker killed in second 5 | 6fff2279 | 118 99 123 95 946 1433 864 581 160 133 | 0.65 |
| a worker killed in second 3 | af130b7f, by majority | 156 116 864 1089 774 123 129 147 135 | 0.56 |

Eight workers of af130b7f, with a peak of 290,000, sold 288,788 a second in a flood of 1,750,000. Refusals took a median of 2.7 ms and a p99 of 197, and those who were served 512 and 1,368. A buyer was overtaken by 2.6 s.
Single calls over HTTP/2, at 9d0a6d0d by majority, sold 151,000 a second at a p99 of 93 ms hot and 75 cold, and 209,000 at 279 and 177.

## 0026f5a3 in turn with 0.3.1

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 30 --worker-flag=--set=rehearsalSeconds=0 \
  --rate 213000,213000,100,480000 --seconds 3,10,3,7      # for 0.3.1, --baton DIR in place of the worker's flag
```

One driver timed both, as root, with the collectors' logs on. The first stage only lets the warm-up's backlog go. The peak is offered more than it can serve, and the driver gives up on what it has not sent in time.

| build | seed | waited | 213,000: hot | cold | µs, and the JIT's part | lone p50: hot, cold | lone p99 | peak, thousands | µs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 118988505806271 | 24 | 73, 153 | 73, 153 | 97.2, 8.5 | 9.0, 13.0 | 20, 32 | 305 | 78.2 |
| 0026f5a3 | 149363014413202 | 26 | 29, 54 | 29, 53 | 91.1, 3.6 | 4.6, 7.3 | 9.8, 14.3 | 336 | 66.8 |
| 0.3.1 | 273030286607429 | 1 | 64, 96 | 64, 96 | 85.4, 6.2 | 8.3, 11.2 | 16, 22 | 337 | 69.3 |
| 0026f5a3 | 220399106982805 | 3 | 25, 46 | 24, 42 | 86.3, 3.1 | 3.9, 6.7 | 12.5, 12.1 | 354 | 63.4 |
| 0.3.1 | 88305014234288 | 2 | 64, 99 | 64, 99 | 85.3, 7.1 | 7.8, 11.2 | 21, 30 | 363 | 64.1 |
| 0026f5a3 | 199227358492697 | 3 | 28, 116 | 26, 115 | 84.0, 3.1 | 4.2, 7.1 | 78, 65 | 359 | 63.0 |

The last run's high p99s are unexplained: no time was stolen, and no worker paused for over 22 ms in the stage at 213,000. A later stage of it had 58 and 47.
Six earlier runs of the same comparison were lost to a mistake in the script that summed them up.

## Runs of 0026f5a3 whose pages were lost

Only this is left of these single runs, with no seeds or flags, so the manual does not use them. [The release's timings](release-timings-0.4.0.md) came later.

- The opening kept up from second 2, at a p99 of 193 ms, and 91 from the tenth second. After a deploy the p99 was 169.
- A deploy in mid-sale stopped sales for 0.19 s.
- `sell-out` gave 383,194 answers a second, unchecked.
- Kafka consumers ran 66,000 to 94,000 records a second.
