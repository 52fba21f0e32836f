# Why the async scheduler collapsed, and admission by time

```sh
bin/baton bench --workers 8 --scale 0.01 --bulk 100 --rate 200000 --in-flight 100000 --seconds 8 --warmup 10 --worker-flag=--set=asyncScheduler=true
```

## The problem

[On a whole host](121-the-async-scheduler.md#on-a-whole-host-it-collapses) the async scheduler sold 0 to 13,770 a second. The command above showed the same on eight cores. Its seconds sold 0, 6,293, 88,262, 0, 0, 0, 0 and 0.
That run was not deadlocked: it passed its audit, and a profile of the empty seconds shows hosts running and striking requests. We found three causes.

1. **A missed section struck the whole hot queue,** for the 125 sales that the section then allowed. So the work grew with the square of the queue. With four workers and 40,000 in flight, a request took 3.07 positions and 2.06 strikes.
2. **Origins admitted by count,** 13,000 each on ten workers, so nearly all that clients had in flight queued at that host. A post of 100 is answered whole, and 30 of them are hot. So no post ended until the queue did, and then all ended at once.
   Meanwhile the driver sent many again: 24% of the requests were duplicates.
3. **Each event sent its own packets:** 0.4 to 0.55 for a request.

## The choice

| a window of | what is wrong with it |
| --- | --- |
| the answers of the last 100 ms | Requests that wait for one frozen worker fill it, and stop all the others. A slow log shrinks it to nothing |
| the same, not counting old requests | The queue at the hot host is made of old requests |
| a multiple of the shortest wait | Under load the shortest wait rises too, so the window drifts open |
| **what runs in 100 ms, at the rate that finished requests have measured** | One client's slow requests can fill it. So one more turn is admitted every 100 ms regardless |

We built only the last, as `AdmissionWindow`. What it holds back stays in the admission queue, where clients take turns and abandoned calls are dropped. A post that has had no turn for a second, while others had theirs, is refused.
`Intake` also stops for memory: while replies that wait for a manifest exceed `maxHeldBytes`, and nearly so while the last full collection left under a tenth of the old generation free.
The sequencer places nothing while any worker has too many changes that its disk has not taken.

## Under overload

With [the next](194-frames-threads-and-manifests.md) [two](195-predicted-keys.md) pages' changes, three workers on eight busy cores were given `--rate 100000,500000 --in-flight 400000`. They sold 72,477 and then 77,130 a second, and passed the audit.
The worst seconds sold 58,033 and 56,508. Another client sent 600 posts meanwhile. Each was answered or refused within 1.31 s, and each post of one call within 0.36 s. That is one run.

**Not measured:** a frozen worker, and a heap that is really full. A workload that runs fewer than about 300 requests a second on each worker is outpaced by the assured turns, and is then bounded only by count.

## What failed

**The window alone made the rate worse.** The same command sold in every second, but only 291 to 22,348, and 6,755 on average where it had been 11,819. Short queues had taken away the only batching that there was, and a request now took 4.75 packets.

The promise check then found a cold, starved cluster silent for 6.4 s, while about 14,000 requests ran. By reading, a few quick requests could open the window wide before any slow one had been measured.
It is now also bounded by what ran in the last second, and an assured turn has 32 requests where it had 128. That run has not been repeated here.

`DrainRate` counted a stall as backlog only if the last take had left some. This scheduler takes each post as it comes, so it measured an endless rate and shed nothing.
