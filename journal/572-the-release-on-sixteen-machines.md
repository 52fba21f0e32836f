# The release on sixteen machines

## The questions

These targets are set for sixteen machines, and have no figure yet. One host cannot stand in for them, since its nodes share their cores and their disk.

1. If the hot event's worker dies in the fifth second of an opening, how long is the longest wait?
2. What does a noisy leader, hot host or log node do to the p99?
3. Does `onsale-long` give 200,000 answers a second at a p99 of 100 ms?
4. Now that parts are read ahead, how long do a backup and a restore of a billion objects take?

## The opening and noise

One run of 4f3988b5 at its defaults and scale 1, on machines of four cores. None lost any time to other tenants as the cluster started, which was the only sample. The audit passed.

```sh
bin/baton bench --urls ... --bulk 100 --opening --scale 1 --in-flight 200000 --rate 213000,213000,213000,213000,213000 --seconds 30,30,16     # seed 222924259455240
```

The opening lasted 30 s, and not the 60 of the rules. All later runs had the fifteen workers that were left. A noisy process was stopped for 20 to 200 ms at random, a third of the time, for 12 s or more.

| | sold a second | each second's p99, ms | the longest wait | target |
| --- | --- | --- | --- | --- |
| the opening, before the kill | 178,000 in the first second | 395, 234, 440, 582, 129 | | |
| the hot event's worker is killed in the fifth second | nothing for 0.41 s | 889, 1,573, 2,327, 3,047, 3,179, 725, 516, 180 | **3.6 s** | 2 s |
| the next 30 s | 200,451 | 56 to 175, but for two seconds of 461 and 350. In all **227 hot, and 238 for others,** at medians of 51 and 40 | | 100 ms |
| a noisy log node | 200,825 | 77 before; then 69 to 131 | 0.2 s | twice |
| a noisy leader | 200,656 | 82 before; then 130, 307, **877, 959,** 72, 138, **230,** 123, 150, **181, 176,** 88 | 1.4 s | twice, from the third second |
| a noisy hot host | 200,663 | 77 to 158 before; then 213, 346, **823, 1,745, 1,974, 2,228, 2,023,** 172, 65 | 2.8 s | the same |

A noisy log node costs nothing, as designed. A worker is found slow within about two seconds, but the hot event then needs five to work off its backlog, at 260,000 to 300,000 a second.
The opening had a second dip from its 28th second, with a p99 of 1.5 s. We did not look for its cause.

## `onsale-long`

On a new cluster, one machine lost 42% of its time and rested, so the driver called the other fifteen. The replies were not checked.

```sh
bin/baton mix onsale-long:4000000 --urls ... --rate 200000 --warmup 0.5 --seed 4711 --no-check
```

It gave 197,973 answers a second for 10 s, at a median of 46 ms and **a p99 of 226,** where the target is 100. The workflows' p99s were 191 to 238 ms.

## A billion objects, backed up and restored

One run on a new cluster, with no bucket and the default heaps, so the state was cached. [Page 552](552-a-billion-objects.md) has the rate when it is not.

```sh
bin/baton bench --urls ... --bulk 100 --scale 7.2 --in-flight 100000 --warmup 15 --rate 213000 --seconds 20     # seed 72826048002999
bin/baton backup --log $LOG -o DIR --megabytes-per-second 1000
bin/baton restore DIR --log $LOG
```

| | |
| --- | --- |
| loading 1,008 million buyers and wallets | 336 s |
| 20 s of the sale | 207,949 a second, at a p99 of 524 ms. The audit passed |
| a first backup, with no load | 9.9 GB in 88 s. That is 113 MB/s, where it was 8 before parts were read ahead |
| the restore into empty log nodes | 336 s, at 30 MB/s |
| sixteen empty workers then served after | 77 s |

We compared 150 events and 299 buyers before and after, and they were equal. The rest was not compared.
