# The async scheduler's frames, threads and manifests

```sh
bin/baton bench --workers 4 --up-flag=--worker-memory=4000 --scale 0.005 --bulk 100 --rate 45000 --in-flight 40000 --seconds 8 --warmup 20 \
  --worker-flag=--set=asyncScheduler=true --worker-flag=--set=frameMicros=300
```

Unless it says otherwise, each figure is one run, with the log and the driver on the same eight cores of a host whose load was 60 to 170. So trust CPU times more than rates, and waits least.

## The problem

[Once queues were short](193-admission-by-time.md), a request took up to 4.75 packets, and one that wakes a thread costs 31 µs or more. One thread also decoded, ran and encoded for the hot event.

## Frames

| option | |
| --- | --- |
| A thread and a queue for each actor, and one for the network | Each leg has two more wake-ups, which are the cost that we wanted rid of. Not built |
| A least time between two writes to each socket, as in the prototype | The receiver still wakes for each of its peers. Not built |
| **One bundle for each peer in each turn of the engine thread, and a least time for the turn** | A resting thread is not in `epoll_wait`, so nobody wakes it. Its store reads come in larger groups too |

`TurnPacer` gives a turn `frameMicros` for each frame that it sends, up to 4 ms. It saves up idle time, so a lone request hardly waits: at 40 a second, one ran in 8 ms with pacing and 7 without. At 45,000 offered:

| `frameMicros` | frames in 100 requests | engine thread, µs a sale | hosts | median wait, ms |
| --- | --- | --- | --- | --- |
| 0 | 37 | 45.5 | 20.9 | 27 |
| **300** | 21 | 35.4 | 17.7 | 31 |
| 1,000 | 7 | 30.0 | 15.0 | 65 |

Bundles, pacing and the pipeline below came in one change, after admission by time. With that, they took four overloaded workers from 22,928 sold a second at 238 µs to 57,549 at 109. The later run had twice the warm-up.

## Threads

A second thread costs wake-ups and cache misses, so it is used only in a turn that has much work (`minPipelinedBytes`).

- **A busy host** has its envelopes decoded and its results encoded by two other threads. On a lone worker, they took 0.7 and 3.6 µs a sale off it, and left it 5.9. The limit is 2.5.
- **A busy shard's origin** ran beside its owner in 36c63e69, and the two joined within the turn, so that no leg was added. The engine thread took 13.1 µs a sale with that and 14.4 without on a lone worker, and 14.9 and 16.3 on two.
  But with ten workers on a quiet host it stayed at 27, while the helper added 3.6. That run was capped by the log, as below. Little work was left at origins by then, so **we removed it.**

Several shards in one worker were not built.

## Manifests

On a quiet host of 32 cores, ten workers sold at best 165,000 a second, in 40 manifests a second. A manifest holds 450 KB, and one is in flight, so at about 110 bytes a request they were full.
The study of appends had assumed compressed input, and the log's client does compress, but only after the size has been counted.

| option | |
| --- | --- |
| Each worker appends its own batches | The log takes about 3,000 appends a second, and each reply waits for two in turn |
| The leader appends them to several streams | Likewise two appends, and all the plain bytes still pass through its thread |
| **Each batch is compressed where it is written** | It costs about 1 µs a sale in batches of 50. In large ones a checkout is 33 bytes |

With that and [predicted keys](195-predicted-keys.md), the quiet host sold 230,000 a second with six workers, 251,000 with ten and 244,000 with fourteen, and no thread was full. By estimate, the hot host ran 90,000 to 100,000 a second in all three.
Its batches were too large for a manifest before compression, so it appended them, and the log's client sent only 32 KB for each round trip. That is now 512 KB, and a worker may put about 6 MB a second of such batches into manifests.
Ten workers then sold 311,000 and 331,000, at 72 and 69 µs. The busiest engine thread was 84% full, and the hot host's 86%.

## What failed, and our wrong guesses

- We expected many tiny manifests to be the log's cost, and meant to pace them. But its nodes took 1.6 cores at 48 manifests a second, and 1.6 at 146. Half of that was their optimising compilers, a minute after the start.
- The first pipeline relied on a thread's results coming back in order. Real ones do, but `Platform` does not promise it, and `simulate faults` broke it on its second seed. `HostLane` now numbers them.
- `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120` cut the optimising compiler's time from 11.8 to 5.1 µs a sale, and from 9.1 to 3.4, after 15 to 20 s of warm-up, and slowed no thread.
  But in one noisy run the engine thread of rounds went from 31.6 to 37.7, and after 30 s on a quiet host the compiler takes only 2. So workers do not have those options.
- `cluster up` turns busy polling on where it has cores to spare. That suits rounds, and cost this scheduler 2.7 µs a sale.

## What is left

- All of the hot host's bytes pass through its worker's engine thread, which has a full shard too.
- A full manifest holds about 13,000 checkouts and took 25 ms, so they will be full again at about 550,000 a second. Beyond that, rows of workers must append their batches together.
- A sale allocates 26 KB. A sixth of that is copies of envelopes on their way through bundles and frames.
- Each batch's report is encoded by reflection, and there are 2,700 a second on ten workers.
