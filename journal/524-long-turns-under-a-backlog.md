# Long turns under a backlog

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,560000 --seconds 3,5
```

## The problem

A sale took 58 µs on three saturated workers, and 72 to 84 on ten at their peak. The ten sent 16 packets for 100 requests, and the three sent one. A packet costs its sender 20 µs, and each turn wakes a host for a small batch.
[Turns are paced by the engine's idle time](470-turns-are-paced-by-need.md). But at the peak the engines are not full. The hot host is, and its requests wait for hundreds of milliseconds.

## What a longer turn gains

A scratch build changed the pace between stages of 5 s, in one run on 32 quiet cores. The JIT fell from 2.5 to 0.4 µs a sale meanwhile, which flatters the later stages.

| | sold a second | µs a sale | engines | hosts | packets in 100 | the hot thread, % running |
| --- | --- | --- | --- | --- | --- | --- |
| as before | 268,000 | 83.6 | 22.7 | 16.6 | 16 | 84 |
| a price of up to 500 µs, not 250 | 277,000 | 77.4 | 22.1 | 17.0 | 17 | 87 |
| up to 1,000, by the cube of the idle share | 298,000 | 71.3 | 18.9 | 15.6 | 10 | 81 |
| turns of 4 ms, and seals 3 ms apart | 318,000 | 71.1 | 18.3 | 13.9 | 7 | 79 |
| turns of 8 ms, and seals 6 ms apart | 333,000 | 66.6 | 16.9 | 13.3 | 3 | 82 |
| the same again | 342,000 | 63.9 | 16.3 | 13.0 | 3 | 85 |

The hot thread stayed full, and did the same work in 8.3 µs where it had taken 10.4. We take that for fewer interruptions and quieter neighbours, but did not show it.
[Longer turns once cost a fifth of the peak](282-small-savings-on-hosts-and-shards.md#what-gained-nothing). A host then waited for its engine between jobs, which [it no longer does](521-a-busy-host-is-a-pipeline.md). We did not try the old host again.

## When to lengthen them

| sign | what is wrong with it |
| --- | --- |
| requests take long | A chain of 64 hops takes long because of its turns, and would lengthen them without end |
| the admission window is full | So it is where a queue waits for one object after another, and each wait is a few turns |
| the engine is nearly full | It is not, at this peak. The third row shows what that gains |
| a host's batches are full | Long turns fill them at 213,000 too, and would never end |
| **a host is busy, has 16 batches sealed, and another full one waiting** | Chosen |

That host tells every worker so each 50 ms, and turns then take up to 6 ms. If that starves the host, its backlog ends, and the turns are short again.
Turns of 8 ms would bring four hops past a standing batch's deadline of 30. The gap between seals is as it was, since a host gets new requests only once in a turn.

Requests that avoid that host wait some tens of milliseconds longer meanwhile. The message needs cluster version 17. The fault simulator's hosts take no time, and so never send it. Nor has it run on separate machines, where turns go from 4 ms to 6.

## The result

The whole of 0026f5a33, with [the preferred thread](523-the-hot-thread-goes-first.md), ran in turn with 0.3.1 on 32 cores.

| pair | 0.3.1: sold a second, and µs a sale | 0026f5a33 |
| --- | --- | --- |
| first, disturbed | 305,000 and 78.2 | 336,000 and 66.8 |
| second | 337,000 and 69.3 | 354,000 and 63.4 |
| third | 363,000 and 64.1 | 359,000 and 63.0 |

**So the peak is a twentieth above that of 0.3.1, which is within the spread of these runs.** The stages above suggested far more. They began from a build below 0.3.1, and their JIT was still settling.
