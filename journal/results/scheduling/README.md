# What a batch costs, counted

This is about the first scheduler, and its commands work at aed3503.

The real engine and the real compiled code on 128 simulated workers. Every reply is checked against the serial run.
These are counts, so they do not depend on the machine. [The journal](../../../journal/25-scheduling.md) explains them.

A cell is **rounds / calls run for each transaction / work on the critical path for each transaction**.

- A round is one delivery between workers, however many grid hops it takes. Those for request IDs, lending and
  settling count. The last few transactions may sprint several hops within one round; `--sprints 0` forbids that.
- The critical path adds up, round by round, the calls and messages of the busiest worker. Since b1f9208 it also
  counts repeated visits, so the commands below now print larger paths for the two repairing policies.
- The textbook scheduler is Aria with an ordered-lock fallback, as in Styx. Its rounds are worked out from traces, and
  every doubt goes its way.

## One batch of 10,000, with nothing learned (8104bed)

| profile | serial calls | textbook | repair alone | repair first | huddle first | huddle early |
| --- | --- | --- | --- | --- | --- | --- |
| checkout | 7.0 | 23489 / 12.6 / 6.2 | over 400 | 32 / 16.6 / 9.3 | 14 / 10.5 / 5.8 | 16 / 10.5 / 5.8 |
| uniform | 7.0 | 100 / 12.0 / 0.3 | 22 / 7.9 / 0.3 | 22 / 7.9 / 0.3 | 13 / 9.1 / 0.4 | 16 / 9.1 / 0.4 |
| express | 6.8 | 28644 / 12.2 / 7.8 | 35 / 28.8 / 12.1 | 31 / 14.2 / 9.1 | 15 / 13.5 / 6.4 | 15 / 13.5 / 6.4 |
| pick | 17.5 | 54637 / 27.8 / 17.1 | 40 / 59.6 / 32.7 | 44 / 35.5 / 19.6 | 41 / 30.8 / 18.5 | 41 / 30.8 / 18.5 |
| stadium | 6.3 | 21305 / 11.0 / 5.5 | over 400 | 31 / 15.7 / 9.6 | 14 / 10.2 / 5.2 | 13 / 10.2 / 5.2 |
| checkout-with-long | 7.1 | 24461 / 12.8 / 6.4 | over 400 | 33 / 16.3 / 9.6 | 14 / 10.6 / 6.1 | 13 / 10.6 / 6.1 |
| all-hot | 7.0 | 79766 / 14.1 / 20.2 | over 400 | 37 / 35.3 / 32.2 | 14 / 14.1 / 18.3 | 13 / 14.0 / 18.3 |
| transfers | 2.0 | 4837 / 3.7 / 1.5 | 6 / 2.2 / 0.8 | 6 / 2.2 / 0.8 | 9 / 4.0 / 6.8 | 9 / 4.0 / 6.8 |
| transfers-setters | 4.0 | 4837 / 7.5 / 2.0 | 6 / 4.4 / 0.9 | 6 / 4.4 / 0.9 | 9 / 7.9 / 8.9 | 9 / 7.9 / 8.9 |
| transfers-both-zipf | 2.0 | 9199 / 3.9 / 2.6 | 6 / 2.8 / 1.4 | 9 / 4.7 / 6.9 | 9 / 4.0 / 6.8 | 9 / 4.0 / 6.8 |
| chains | 6.0 | 7308 / 8.5 / 1.8 | 13 / 8.2 / 1.5 | 16 / 9.3 / 8.3 | 16 / 9.1 / 8.0 | 16 / 9.1 / 8.0 |
| tpcc | 14.1 | 11146 / 28.2 / 5.2 | 100 / 24.1 / 5.2 | 105 / 32.0 / 31.3 | 105 / 28.3 / 30.3 | 96 / 28.0 / 30.2 |
| loops-100 | 100.0 | 809 / 156.8 / 3.7 | 202 / 138.6 / 9.1 | 205 / 176.0 / 10.5 | 205 / 174.5 / 10.5 | 205 / 174.5 / 10.5 |

## One batch of 50,000 (8104bed)

| profile | serial calls | textbook | repair alone | repair first | huddle first | huddle early |
| --- | --- | --- | --- | --- | --- | --- |
| checkout | 7.0 | 119334 / 13.8 / 6.3 | over 100 | 39 / 20.8 / 12.3 | 17 / 13.3 / 7.0 | 13 / 13.3 / 7.0 |

The aim was at most 30 rounds and at most twice the serial calls for `checkout`. Both huddling policies meet it at
both sizes, and a cluster starts on huddle early. Neither repairing policy does.

## The mean of eight batches of 10,000 (8c3c702)

The first guess runs to its end, and the other seven stop at the horizon that it found.

| profile | huddle early |
| --- | --- |
| checkout | 11 / 11.5 / 5.3 |
| pick | 19 / 23.3 / 11.1 |
| express | 12 / 11.7 / 5.9 |

## Populations and commands

`checkout` has 2 million buyers in the first two tables, and every other ticket row has 1 million. There are about
2,100 cold events. The other profiles are at their full size. `loops` and `loops-1000` were not counted.

```sh
all="--workers 128 --policies REPAIR_ALONE,REPAIR_FIRST,HUDDLE_FIRST,HUDDLE_EARLY"
bin/baton study $all --profiles checkout --scale 0.05
bin/baton study $all --profiles checkout --scale 0.05 --batch 50000 --most-rounds 100
bin/baton study $all --profiles uniform,express,pick,stadium,checkout-with-long,all-hot --scale 0.025
bin/baton study $all --profiles transfers,transfers-setters,transfers-both-zipf,chains,tpcc,loops-100 --scale 1
bin/baton study --workers 128 --policies HUDDLE_EARLY --batches 8 --profiles checkout,express
bin/baton study --workers 128 --policies HUDDLE_EARLY --batches 8 --profiles pick --stock 5000000
```

[timed.txt](timed.txt) has the reports of the timed runs that the journal cites.
