# Cold code at a failover

**To repeat it:** `bin/baton bench --workers 3 --scale 0.005 --bulk 100 --rate 15000 --warmup 30 --fault kill:hot@4`. With `--worker-flag=--set=busyPerSecond=100000000` there is no drill.
`_JAVA_OPTIONS=-Xlog:deoptimization=debug:file=deopt-%p.log:time` lists what the JIT throws away. All figures are from five cores of an overloaded host.

## The replay's own code

A worker's first failover is usually its only one, and [cold lanes took 877 ms where warm ones took 570](180-replay-side-by-side.md).

| option | |
| --- | --- |
| Replay a real stretch now and then, beside the traffic | The disks would have to stay at a snapshot meanwhile |
| Run logged calls on empty stores | They would abort in new ways, and so have the application's compiled code thrown away |
| **Replay logged batches with an abort imposed on every call** | Built. It runs all of the replay but the application, which is warm anyway |

`FailoverDrill` does that once, after ten busy seconds. It reads the control log's tail as a claimant would, and goes through 40,000 calls.

| the most that any worker spent on a replay of about 6,000 positions, in ms | input | as an owner | calls |
| --- | --- | --- | --- |
| without the drill, one run | 84 | 51 | 89 |
| with it, two runs | 37; 42 | 25; 22 | 108; 75 |

The whole stalls were 0.61 s without, and 0.95 and 0.48 s with it, so this host's noise is larger than the gain. The drill also plans a placement, which we added later and did not measure.

## What a new generation makes the JIT throw away

Each worker hit 120 to 145 uncommon traps in the two seconds of its first failover, and about 50 at the next change. They are everywhere: a closed socket, a scheduler with no actors yet,
a request that has already run, and the scouting of a workflow whose keys had long been predicted. Each discards a large compiled method, so removing a few would gain nothing.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` forbids most of that speculation. One run each, in µs a sale:

| | engine and hosts, calm | C2 in the run with the kill | p99 in the kill's third and fourth second |
| --- | --- | --- | --- |
| the JVM's defaults | 68.7 | 44.0 | 151 and 103 ms |
| no traps | 86.1 | 24.6 | 872 and 97 ms |

It halves the compiling, and showed no quicker recovery. [It cost 17% before](27-one-host.md), and a quarter here, though the second runs differed by only 5%. So the defaults stay.
On one host all workers compile at once on the same cores. A machine of its own has cores to spare for that.

The same log showed a trial that fails an index check in a stand-in, and that left compiled code some hundreds of times without its being compiled again. We left that alone.
