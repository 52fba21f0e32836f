# Where the time goes on one host, and the collector's options

The main job ran with ten workers, three log nodes and the driver on 32 cores, at scale 0.05. [The results](results/one-host-0.4.0.md) have the commands and the runs, and [510](510-where-the-time-goes-on-sixteen-machines.md) the job at full size.
The kernel gave each thread's time and its wait for a core, and async-profiler 4.6 split that time by stack, at 2 ms. Other tenants took 2 to 15% of the cores during these profiles, so trust the shares more than the sums.

## Beside the limit

| | 6fff2279 or 0.3.1 | after the changes | the limit | how it was counted |
| --- | --- | --- | --- | --- |
| µs a sale at the peak | 74 | 69 to 85 | 9 | the estimate that 510 uses |
| the peak, sold a second | 316,000 | 289,000 at best with ten workers | 1,100,000 | the hot event's one thread needs 2.9 µs for each of 30% of the sales |
| a lone hot checkout, ms | 7.6 to 8.8 | 6.8; 4.5 by majority | 1.5 | an estimate: one synced append, which took 0.9 here, and three round trips |
| the median at 213,000, ms | 59 to 77 | 39 to 42; 25 by majority | 1.5 | the same, since 9 µs a sale would leave the cores idle |

## The processor

| µs a sale | 6fff2279 at 213,000 | at its peak | 0183f032 at 213,000 | at its peak |
| --- | --- | --- | --- | --- |
| log nodes | 11.6 | 8.7 | 11.8 | 9.2 |
| digests | 10.6 | 7.0 | 3.6 | 3.5 |
| sockets and wake-ups | 7.9 | 5.7 | 12.1 | 11.3 |
| HTTP and JSON | 7.1 | 6.1 | 10.4 | 9.6 |
| messages | 5.5 | 5.3 | 8.1 | 6.4 |
| stores and deltas | 15.7 | 14.6 | 16.5 | 14.4 |
| the application's steps at a host | 5.6 | 5.4 | 6.2 | 5.9 |
| steps on the way | 3.1 | 2.8 | under 0.7 | under 0.6 |
| scheduler: host, owner, origin | 13.0 | 12.7 | 13.5 | 12.5 |
| turns | 4.3 | 3.2 | 3.8 | 3.2 |
| codecs of state | 3.0 | 2.6 | 3.0 | 2.7 |
| the JIT | 5.6 | 3.0 | 1.6 | 1.9 |
| all, with the rest and the profiler | 101.4 | 84.2 | 99.5 | 90.6 |

The profile is flat. At 0183f032 the largest methods, with the JDK and the kernel below them, were `PeerLink.write` 5.4 µs, `Compressor.compress` 3.2, `EngineThread.pollSockets` 2.6 and `BatchedLookup.prefetchRecent` 1.4.
What the digests and the steps on the way saved, shorter turns and streamed batches spent on more packets.

| at the peak, % of a core running and queued | 0.3.1 | 4216f9d4 with relief |
| --- | --- | --- |
| the hot event's host thread | 78 and 16 | 75 and 17 |
| the median engine thread | 75 and 13 | 56 and 18 |
| the host's cores, idle | 23 | 32 |

In 0.3.1 every engine was nearly as full as the hot event's thread. Now that thread stands alone, and no method has over 5% of it. It waits for a core for a sixth of its time although a third of the cores are idle, since the work comes in bursts.

## One request

This traced build had the new pace and committed by majority, at 213,000 a second on a quiet host. Times are in ms, inside the workers.

| | travel | seal | positions | queue and run | report | wait for a manifest | append | word to the origin | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| hot, medians | 4.0 | 0.7 | 3.3 | 4.3 | 0.7 | 2.5 | 4.3 | 0.5 | 24.5 |
| hot, mean of the slowest 1% | 9.9 | 1.2 | 4.0 | 12.8 | 1.2 | 25.8 | 24.6 | 0.8 | 80.2 |
| cold, medians | 2.1 | 0.3 | 1.7 | 0.8 | 0.6 | 2.6 | 4.3 | 0.5 | 14.5 |
| cold, mean of the slowest 1% | 3.5 | 0.7 | 2.3 | 1.5 | 0.8 | 32.3 | 29.2 | 0.9 | 71.1 |

The slowest are last because of the commit: one slow manifest holds up its own requests and all that wait for the next. Whether the disk or a pause made it slow was not recorded.

## The collector, and the number of workers

Each worker pauses for 9 to 14 ms about every three seconds, so one of ten is paused for 3 to 4% of the time. I expected that to set the p99. Each row is one run.

| option | result |
| --- | --- |
| ZGC | Pauses of 0.5 ms, and the same p99: 92 hot and 75 cold, against 93 and 81. It cost 5.5 µs more. So pauses do not set a p99 of that size |
| 12 threads for the collector, not 6 | Pauses of 17 ms; no gain was seen |
| a young generation of 256 MB | Ten times the pauses, at half the length, and a full collection. The run was disturbed |
| G1, 2 or 16 threads, tenuring after 0, 1 or 15 collections | One worker each, in that disturbed run. Two threads doubled a pause, and the others could not be told apart |
| `SweeperThreshold`, `MetaspaceSize` | They came with [the JIT's options](466-options-of-the-jit.md). No worker had a full collection in a measured stage under the usual heap |
| 8 workers, not 10 | 32 and 63 ms hot, 28 and 56 cold, at 77 µs, by majority; the peak 290,000 |
| 7 workers, with a young generation of 4 GB | 36 and 63, 30 and 57, at 76 µs, where 10 had 46 and 93, 39 and 81, at 95; the peak 260,000 against 282,000 |
| 4 workers, at 6fff2279 | 75 and 136 ms at 60 µs; the peak 219,000, with the engines full |

No option of the collector won, so none changed. Fewer workers are cheaper and quicker at 200,000 a second, and eight reached the peak of ten.

## What stands in the way

- **A p99 of 30 ms:** the slow manifests above, and after them the young pauses.
- **The peak:** the hot event's thread. Overloaded, the new build sold 340,000 to 368,000 in its good seconds and 178,000 to 240,000 in its bad ones, with young pauses of up to 149 ms, where 0.3.1's reached 51.
  The hot worker probably copies its backlog at each collection. That is a guess, since pauses were not matched to seconds.
