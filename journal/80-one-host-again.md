# One host again

**To repeat it:** [The results](results/speed/one-host.txt) give the command of each run.

## The problem

After the work on storage and the scheduler, the defaults for one host were still those chosen for the first scheduler. The targets were
twice the sales of 6c2e9c7 on one worker, and on 32 cores a peak of 100 times PostgreSQL, and 200,000 a second at scale 1 with a p99 of
120 ms, 45 µs of CPU a sale and 32 GB. [The results](results/speed/one-host.txt) have every run and its command.

## What we tried

Thousands sold a second, in runs of 6 s at scale 0.1. The rows with three figures ran in turn.

| | 213,000 offered | 420,000 offered | µs of CPU a sale, at 213,000 |
| --- | --- | --- | --- |
| ten workers that sleep between rounds | 154 (disturbed), 172, 180 | 161, 180, 169 | 82, 70, 64 |
| they poll | 172, 199, 191 | 184, 207, 168 | 97, 84, 87 |
| they sleep, without the heap warmer | 165, 163, 173 | 172, 174, 172 | 77, 75, 73 |
| they sleep, with `batchGapMillis=30` | 176 | 171 | 70 |
| six that sleep, with that gap | 139 | 123 | 65 |
| sixteen that sleep | 154 | 190 | 104 |

## What we chose

No default changed.

- **Polling stays.** It sold more in five pairs of six, by 11% on average, for 10 to 23 µs more CPU a sale. Only with it did ten workers come near 200,000.
- **The gap stays at 12 ms.** A batch took 100 to 170 ms, so no gap was ever waited for. It was not tried at a rate that the host keeps up with.
- **The heap warmer stays, but these runs do not show that it pays.** They begin after loading and a warm-up, when eden has been touched
  anyway, and the difference is within the noise. Its only evidence is from [cold runs](62-deferral.md), which were not repeated.

Other sizes of `--worker-memory` were not compared.

## Against 6c2e9c7

| sold a second, in turn | 6c2e9c7 | 22cf1fa4 | target |
| --- | --- | --- | --- |
| one worker | 65,915, 81,716, 66,534 | 108,601, 104,198, 111,024 | twice: **1.65, 1.28 and 1.67 times** |
| twelve workers, overloaded | 107,003 (disturbed), 209,552, 216,394 | 108,375 and 155,199 (both disturbed), 217,641 | |
| PostgreSQL, once | | 2,248 (disturbed), beside the 155,199 | 100 times: **69** |

In a disturbed run, other tenants kept the cores waiting for 127 to 306 s, against under one. Only the last pair of peaks is fair, and it is a tie,
with 12% less CPU a sale. The runs were of 4 and 5 s, and the rules ask for 60.

At scale 1 there was time for one run of 60 s, held up for 69 s, and none of 6c2e9c7. It **missed every target**: 196,935 a second, a p99 of 2,982 ms, 88 µs a sale and 43.8 GB.
We did not break the memory down, but the twelve heaps alone may take 29 GB.

## Why the targets are missed

**The peak.** The phases of a batch run one after another, and each ends with its slowest worker. In a batch of 125 ms, the hot huddle took 43 ms on one
thread, at 5.3 µs a checkout, while the median worker waited for 34 of them. The hops took 48 ms, of which a worker waited for nearly half. With 30% of
requests on one event, the huddle alone would allow about 620,000 requests a second. A hundred times PostgreSQL on a quiet host is about 360,000 sales, which leaves
1.0 µs a request for all other phases. They take 3.

**The wait.** 200,000 is within a tenth of that peak, so any slow second leaves a queue that drains slowly or never.

**CPU.** The engines work for 24 to 26 µs a request. Twelve that poll use twelve cores whatever they do, which is 60 µs a sale at 200,000. Those that sleep cost 64 µs
in all at best, and do not reach the rate.

**One worker** uses about three cores with its log, so the host is not the limit. We take its one engine thread to be, but did not profile it here.

## Wrong guesses

1. *"Polling does not help this scheduler."* Single runs on machines of four cores said so. On a host with idle cores it does.
2. *"Four workers sell 170,000 on another machine, so six will sell 200,000."* On this one, six sold 139,000.
3. *"Fewer batches will reach the CPU target."* The log took only 5 to 13 µs a sale, and the batches were already long.
