# A busy host is a pipeline

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,560000 --seconds 3,5
bin/baton bench --workers 3 --scale 0.015 --bulk 100 --in-flight 30000 --profile all-hot --rate 90000,200000 --seconds 2,10
```

The aim was twice the peak of 0.3.1, at 35 µs a sale. **It is missed, and this change alone did not raise the peak.** What little did is on [page 524](524-long-turns-under-a-backlog.md).

## The problem

At a peak of 293,000 sales a second, the hot event's thread ran for 89% of the time, and waited for a core for 8%. That is 9.8 µs a hot sale, of which the application's steps were 36%.
It decoded its own messages, and encoded too whenever little had come. It saw a new message only after a job of up to four batches, and its seals waited behind the encoding of a batch.

## The options

| | |
| --- | --- |
| **Decode and join on a third thread, and always encode on two others, while the host is busy** | Chosen |
| **The host queues its own next turn, of one batch, and seals before it runs** | Chosen. A delivery waits for one batch at most, and seals bypass the encoders |
| Open the luggage and decode its entities on the decoder too | Not built. They take 0.7 µs of the host, and an encoder's profile shows that fetching such objects from another core costs nearly as much |
| Digest the luggage, or write the reply, on the encoder | Not built. The first needs two walks where the undo log needs none. The second can abort the request |
| Relieve a host from 25% of its time, not 65% | At 213,000 offered it cost 5.5 µs a sale more than never relieving, and the waits were no shorter. One disturbed stage each |
| Conditional card marks, against false sharing | On six cores the host took 6.3 µs with them and 5.7 without, and the engine 10.6 and 10.1. One run each |
| The JVM's usual inlining | 309,000 against 293,000, and hosts a tenth cheaper at 213,000, but the JIT still took 10 µs a sale there. One run each. [The opening](466-options-of-the-jit.md) keeps the limit |

## What was measured

Six crowded cores, with all requests for one event, in µs a sale. The engine's code was the same, so it shows how crowded they were.

| | host | encoders | decoder | engines |
| --- | --- | --- | --- | --- |
| 45,000 a second, never relieved | 10.7 | | | 14.7 |
| the next stage, always relieved | 7.0 | 5.0 | 1.5 | 16.1 |
| overloaded, relieved | 6.0 | 5.2 | 1.2 | 13.0 |
| the same with the first three savings below | 6.7 | 4.8 | 1.1 | 14.8 |

So relief takes a third off the thread, and adds a quarter to the whole. On 32 quiet cores, ten workers sold 273,000 with it, and 273,000 to 289,000 without, in single runs.
The hot thread still took 9.2 µs there, and waited for a core for 21% of its time. Our guess had been that inline encoding made it 10 µs, where one process needs 5. That was wrong: overloaded, it had mostly been relieved already.

## Smaller savings

None was timed by itself on the quiet host.

| change | what a profile gave it |
| --- | --- |
| An encoder prefetches 16 requests at a time | Two fifths of its time were cache misses. It now takes a fifth less, beside the engine |
| A request's parts are not pooled | The decoder takes a fifth less. A pooled buffer had left the cache |
| Joins with the same one need share a list | 3% of the hot thread, which showed no change |
| An owner checks a key's partition, and does not hash it again; that hash is inlined | The hash was 7% of an engine |
| The five messages of a predicted request have a short switch | 2% of an engine |
| A loop's meter and the commonest reads and writes are always inlined | `ControlFlow.turn` had 9 to 10% of the hot thread on the quiet host, and `readUnsigned` 3% |

## The hot thread beside its limit

| | share | could it leave the thread? |
| --- | --- | --- |
| the application's steps, with their arguments, entities and reply | 52% | no |
| digests from the undo log | 10% | only as walks |
| opening the luggage | 7% | see above |
| judging, stamping and concluding | 14% | no |
| admitting, prefetching and taking the next request | 14% | no |
| saving for snapshots | 3% | no |

The steps alone take about 3 µs on the six cores, and 4 on the loaded host. So no pipeline can give that host more than about 800,000 sales a second, and this design about half of that.
