# The commit without spools

```sh
journal/prototypes/append-time/run.sh RELEASE 1000 '8 1 9 0' '6 1 9 0' '6 2 9 0' '6 1 9 30'
bin/baton bench --workers 3 --scale 0.005 --bulk 100 --rate 10000,10000 --seconds 8,15 --warmup 12 --fault none,noise:log@1
```

**The problem.** On 128 machines with a round trip of 2 ms, an append took 13.7 ms, and a request waited 26 for its commit. With one manifest in flight, a request waits for one and a half appends. The limit is two round trips and a sync, about 5 ms.

All figures below are from five cores of a host that other work kept busy. Its kernel has no `netem`, so [the harness](prototypes/append-time/run.sh) delays every connection to a broker by a proxy. A sync takes 0.7 ms there. **Nothing was measured at full size.**

## Where an append's time goes

| round trip | an append of 100 bytes, or of what 9 MB/s brings |
| --- | --- |
| none | 1.9 ms for 17 KB |
| 2 ms | 7.4, and 8.4 for 75 KB |
| 10 ms | 25.6, and 26.5 for 240 KB |

So Kafka takes two round trips and no third: a follower's next fetch is waiting again before the next record arrives. The other 2 to 6 ms grow with the round trip. We take them for wake-ups of idle cores, of which there are a dozen in a row, and the proxy adds eight. That is an inference.

**New log nodes are slow.** At 100 appends a second, Kafka's code stays cold for long. The old log nodes took 13.8, 10.9 and 9.2 ms in their first 10 s, the next 8, and after 26. So the 13.7 of the large run may be partly that.

## What was tried

Times are the mean append, and the mean wait of a byte for its commit, in ms, at a round trip of 2 ms. Each is one run.

| | first 10 s | next 8 s | beside 30 MB/s of deltas | |
| --- | --- | --- | --- | --- |
| before | 13.8; 21.4 | 10.9; 16.6 | 9.2; 14.1 | The leader syncs, and only then wakes its followers |
| **the followers are woken before the leader's sync** | 11.3; 17.4 | 8.9; 13.6 | 8.1; 12.4 | Kept. A second run's first 8 s took 12.2, so only about one sync of the gain is sure |
| that, with only the first compiler | 9.9; 15.4 | 9.0; 13.6 | | Not kept: it never gets below 9, and TLS needs the second |
| that, with compile thresholds at a twentieth | 12.2; 19.6 | 8.7; 13.5 | | No gain |
| that, with two appends in flight, in any order | | 7.9; 10.2 | | Not built, as below. It ran later, and so warmer |

**Waking early is safe.** Kafka holds the replica's lock during the sync, and needs it to raise the high watermark (`SingleSyncLogTest`). A fetch that timed out during a sync always got such records. After a power loss the leader may now be the one that lacks an unacknowledged record, which looks like a disk that is a moment old. No test drops unsynced writes.

**Two manifests in flight would save a fifth of the wait:** 2 to 3 ms here, and 8 of 40 at a round trip of 10. But a broker serves one request of a connection at a time, so they need two connections, which keep no order. The second record could not name the offset of the first, and every reader takes the offset that a record names for committed. That is a new rule for fencing, outlines and trims, at twice the appends.

**The origin's note cannot overlap the append.** A note of a manifest that was never committed would make a witness refuse a sound log after an ordinary crash. It costs one overwrite and sync, and begins as soon as a reply needs it.

**A job's result now ends the engine's rest** (`EngineThread.postAndWake`). In a large cluster a rest is 1 to 1.4 ms, and both the end of an append and that of a note waited for it. By arithmetic that is about 1.5 ms of a request. Three workers hardly rest, so it was not measured.

**Deltas** at 30 MB/s did not raise an append's p99 (14.6, against 13.0 without). Files of zeros would spare a sync the file system's journal ([page 514](514-the-commit-after-spools.md)), but every check of a log node takes zeros for damage. Not built.

The leader still sends each request's input once.

## The whole request, and a starved log node

Three workers at 10,000 a second, in two runs each, alternately. Both sides have all other changes, and every audit passed.

| ms | before | after |
| --- | --- | --- |
| first stage, with the cores full: the log; the commit | 5.5, 5.5; 9.4, 9.6 | 5.6, 5.0; 9.8, 8.6 |
| last stage: the log; the commit | 2.5, 2.8; 4.2, 4.7 | 2.1, 2.3; 3.7, 4.0 |
| its median; its p99 | 8.7, 9.2; 23, 23 | 8.1, 8.8; 25, 24 |
| beside a noisy log node, each second's p99 in its first 4 s | 35 to 201 | 143 to 249 |
| and in the next 3 s | 50 to 196 | 26 to 77 |

A node now counts the pauses of its process as it does a slow write (`Starvation`), and stands aside after about 4 s. Pauses of under 15 ms, and those of the collector, do not count. No node stood aside without cause in 160 s of sampling the log nodes' tests, with nine nodes on five cores.

## What retiring spools cost

| | with spools ([page 489](489-committing-at-a-majority.md)) | now |
| --- | --- | --- |
| a log node is killed, or frozen: the longest gap | 0.02 s | 1.0 and 1.9 s, in one run of `LogNodeTest` |
| a noisy one | no change of the p99 | about 200 ms for 4 s |
| a commit | one round trip and a sync | two round trips and a sync |
