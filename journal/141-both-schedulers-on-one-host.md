# Both schedulers on one host

```sh
BATON_SCHEDULER=async bin/baton bench --workers 10 --in-flight 100000 --scale 0.05 --bulk 100 --rate 420000 --seconds 12 --warmup 25
```

The aim is twice the sales of 0.2.1 on one host of 32 EPYC cores, which also carries the log and the load, at 45 µs of CPU a sale. **We reached 1.93 times, at 68 µs, so both are missed.**
The runs are short, at a small scale, and overloaded on purpose, so their waits mean nothing. Every run of `bench` here passed its audit.

## In turn with 0.2.1

Each was offered more than it can sell: 260,000 a second for 0.2.1, and 420,000 for the async scheduler. Offered 400,000, 0.2.1 had sold 96,292, 189,436 and 154,335.

| | sold a second | µs a sale |
| --- | --- | --- |
| 85fa863e | 159,445; 182,865; 169,468 | 91, 80, 85 |
| async, 40560d69 | 316,062; 341,876; 326,456 | 71, 64, 68 |

| part of the median run | µs a sale | its busiest thread |
| --- | --- | --- |
| engine: origin, owner, overlay and links | 27.0 | 91% |
| hosts, with their decoders and encoders | 16.4 | 64% |
| deltas, stores and standbys | 9.2 | 31% |
| log nodes | 6.9 | |
| HTTP | 3.9 | 5% |
| JIT, collector and the rest | 5.0 | |

The engine's thread is the next bottleneck. Workers, log and driver keep 24 of the 32 cores busy, so more threads alone would give at most a third more. The rest must come from cheaper sales, for which the hardware needs about 9 µs.

## On the way

Only the first row took turns with 0.2.1. The others had 450,000 offered for 5 or 8 s, with various numbers in flight, so they show a direction and no single gain.

| commit | new | sold a second on ten workers, in thousands | what it showed |
| --- | --- | --- | --- |
| 9f98268d | admission by time, bundled frames | 118, 90, 165 | The engine took 47 to 69 µs. One second sold 746. |
| 79513521 and its parent | convoys, predicted keys, compressed input | 170, 251; 230 on six, and 244 on fourteen | Half the cores were idle. The first run stalled as the hot event opened. |
| 79cd7d5b and its parent | itineraries, fewer frames | **9**, 218, 247, 249; 224 on six | More in flight changed nothing. The first run stayed collapsed, with 44 misses in 100 requests. |
| 05e53d18 | the Kafka producer sends 512 KB at once, and not 32 | 311, 331; 321 on thirteen | That had been the ceiling. We had suspected the sequencer's wait for the leader's engine. |

None of the last six runs collapsed, but three of those came before the changes that are meant to cure it. At one collapse in six, that proves nothing.

At 79cd7d5b, one run of 5 s with 213,000 offered sold 201,397 a second, at a median of 87 ms and a p99 of 183.
At 79513521 and 150,000 offered, killing the hot host stopped hot sales for 1.30 s, and killing the leader for 0.80 s. In neither run did the p99 recover within the remaining 8 s, while the JIT took 21 and 38 µs a sale.

## Mixes

These are thousands of answers a second, in one run each of `bin/baton mix NAME --workers 8 --warmup 0.4 --limit 25 --no-check`. Most lasted under 10 s, on a JIT that was still cold.
They are from d47e80ee, before predicted keys and the last work on misses, and have not been repeated.

| | `onsale-long` | `festival` | `hot-buyers` | `tariff` | `shop` | `raffle` | `rates` | `exchange` | `social` | `clearing` | `maps` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 85fa863e | 117 | 88 | 104 | 99 | 54 | 67 | 281 | 81 | 31 | 137 | 6 |
| async | 97 | 58 | 60 | 55 | 47 | 62 | 282 | 108 | 45 | 180 | 43 |

## The choice

Rounds stay the default. The async scheduler can collapse, has lost on six mixes, and [breaks two limits on time when cold](222-checking-both-schedulers.md).
