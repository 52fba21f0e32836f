# A thousand workers

## The questions

This engine has run 1,000 workers only in the simulator, where code costs nothing. One host cannot hold that many JVMs. Forty of eight cores, with 25 workers each, must answer these:

1. Does such a cluster form, and stay formed while every JVM compiles?
2. Does it sell 100,000 a second, and pass the audit through a kill?
3. Where does its time go?

## The run

One run of afcd1e2d with `commitByMajority`. Each worker had 1,100 MB. The three log nodes had four cores, and the driver eight. Hosts lost 0 to 64% of their time to other tenants, and the log nodes 10 to 25%.

```sh
bin/baton cluster up examples/kestrel/src/main/java --dir DIR --workers 25 --worker-memory 1100 --log $LOG --host HOST --open --first-worker I --total-workers 1000 -- --set commitByMajority=true
bin/baton bench --urls ... --bulk 100 --scale 0.1 --warmup 60 --rate 20000,50000,107000 --seconds 15 --in-flight 100000     # seed 242943699394877
```

The driver called 350 workers on the quietest hosts, since it waits until every one that it is given is ready. Its file of results was too large to fetch, so these figures are from its summary.

| offered | sold a second | p50 and p99 | |
| --- | --- | --- | --- |
| 20,000 | 3,954 | over 14 s | A dismissal took 10 s, of which the roster's append took 9 |
| 50,000 | 47,319 | 346 and 840 ms | No retry. A sale cost 1,348 µs, and 2.2 packets |
| 107,000, before the kill | 73,000 to 121,000 | each second's p99 rose from 1.1 to 3.2 s | Hot calls waited 0.6 s at their host |
| a kill in its eleventh second | | nothing for 13 s | The replay of 628,000 positions took 10.9 s |

**The audit passed. The rate of 100,000 was not held.**

## The answers

1. **It forms in 45 s,** and a planned change takes 1.1 to 1.6 s. An idle worker uses 0.05 cores. On the noisiest hosts 35 workers were dismissed as slow, and came back a minute or two later.
2. **The hot host is too slow here.** It shares eight cores with 24 other JVMs, and gives its luggage back to a thousand owners.
3. **The workers stampede the log.** Each may ask Kafka to move streams away from a log node that misses four probes, and each has its own budget for that. Every move made 500 to 1,000 workers reconnect at once, so that the next node missed its probes.
   That happened about twenty times in two minutes, and caused the 9 s above. The budget should be the cluster's, or patience should grow with its size. Neither is built, since only such a cluster could judge it.
4. **A failover replays six seconds of sales,** since snapshots are rarer in a large cluster, and the hot event's lane runs on one crowded worker. This build did not yet start its replay at the last cut.
