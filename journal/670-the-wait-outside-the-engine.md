# The wait outside the engine, and the pauses

```sh
export BATON_JAVA_OPTS=-Xlog:safepoint:file=logs/driver-%p.log:timemillis    # likewise BATON_WORKER_JAVA_OPTS and BATON_LOG_JAVA_OPTS
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --in-flight 100000 --warmup 25 --rate 213000,480000 --seconds 15,6
benchmarks/pauses.py logs FROM_MILLIS TO_MILLIS
```

A client's wait was 6 ms longer than the engines' own figures on [one host](544-where-the-time-goes-in-0.4.0.md), and 15 ms on 128 machines. Pauses of 30 to 40 ms came on top.
*The host* has 32 cores. *Six cores* are part of a crowded machine, with three workers at 36,000 a second, and each figure from them is one run.

## Replies waited for company

[A part of a streamed batch](483-answering-each-call.md) waited for a quarter to a half of its post's age, which is 6 ms at an age of 25 and 32 ms at 80. The rule took a long wait for a sign that processors are short.
On 128 machines the waits are long and the processors idle, and a worker has one post open. What writes cost follows the number of posts, and not their age.

So each worker now has a token bucket of 2,000 parts a second, with a burst of 16, and a part leaves as soon as it has a turn. The rule by age is gone. The rest of that wait is the driver's: a batch of 100 fills in 1.4 ms, and is looked at once a millisecond.

## Pauses

| what the logs showed, on six cores | change | then |
| --- | --- | --- |
| A worker's survivor spaces were first touched within pauses, whenever more survived than ever before: 60 to 140 ms, over half of it in the kernel. That is in an opening, and in the first backlog | `HeapWarmer` touches them too | at most 10 ms of the kernel's time in a pause, where it had up to 320 |
| Under `cluster up`, what stays was copied three times: 20 to 28 MB survived each collection | promotion after one collection, as for a lone worker, where the young generation has its full size | 9 to 16 MB |
| The collector's threads lost their cores to other workers' host threads, which are favoured | they are favoured alike | a pause took about half of its threads' processor time, and two thirds without, in turns of 11 s within one run |
| A log node copied the same 22 MB in seven collections, of 25 to 57 ms | promotion after one, and no full collections for new code | 5 to 15 ms from the fifth collection |
| The driver ran on G1 with a growing heap, and paused for 6 to 57 ms | the parallel collector, with a fixed young generation | see below. This changes the figures of every version that it drives |

## The log nodes' compiler

Forty seconds into a sale, the optimising compilers of three log nodes still took 0.69 to 0.77 of a core, which was over 40% of their time. An append runs thousands of methods once each, so they become hot one by one, for minutes.
With little inlining the compilers took 0.14, and the request threads 0.49 for twice the manifests, against 0.43. The first tier alone was not tried, since it lacks the intrinsics of TLS.

## All of it together

5f798720 took turns on a quiet host with a copy from which only these changes were reverted, three times each. All six audits passed. On the host they were not timed one by one.

| the median run, and the range | without | with |
| --- | --- | --- |
| at 213,000: hot median, ms | 35.1 (32.0 to 38.1) | 31.6 (31.2 to 32.1) |
| hot p99 | 66.0 (58.6 to 68.6) | 57.9 (57.6 to 58.9) |
| cold median | 34.0 (31.1 to 36.9) | 29.3 (28.9 to 29.6) |
| cold p99 | 62.2 (56.6 to 67.1) | 55.0 (54.5 to 55.8) |
| the cold median, less the engines' mean waits | 6.6 (6.0 to 6.9) | 3.2 (3.1 to 3.3) |
| µs a sale | 90.4 (87.2 to 93.6) | 86.1 (85.1 to 86.8) |
| the log's part of that | 10.6 (9.6 to 12.2) | 7.9 (7.9 to 8.2) |
| a usual pause of a worker, of a log node and of the driver, ms | 8.5, 5.6, 6.2 | 7.4, 5.7, 3.2 |
| the peak, sold a second | 379,000 (368,000 to 379,000) | 374,000 (370,000 to 389,000) |
| µs a sale at the peak | 62.4 (61.3 to 65.5) | 60.7 (60.0 to 61.5) |
| HTTP's part of that | 6.5 (6.1 to 6.8) | **7.5** (7.5 to 7.6) |

So the peak did not move, and its extra parts cost 1 µs a sale. The gains in the p99s are smaller than the old range is wide. On a warm and quiet host the workers' pauses hardly changed, since those changes aim at openings, backlogs and crowded cores.
On six cores, three turns of each gave a hot p99 of 38 to 42 ms with the changes and 49 to 77 without, and 126 to 134 µs a sale against 140 to 141.
Before a stub worker, the driver offered 700,000 a second on seven threads, from six cores that it shared with the stub.

## What failed

Each is one run on the host, at 87c7eced, while other tenants took 5 to 9% of its cores.

| | at 213,000: µs a sale | hot median and p99, ms | the peak |
| --- | --- | --- | --- |
| the defaults, twice | 91, 93 | 131 and 979, 67 and 228 | 260,000, 264,000 |
| ZGC | 105 | fell behind | 256,000 |
| generational Shenandoah | 105 | fell behind | 210,000 |
| the JVM's usual inlining, with conditional card marks | 102, of which the compiler 10 | 118 and 1,753 | 265,000 |
| snapshots every 2 s | 92 | 59 and 146 | 297,000, with the least time stolen |

Both concurrent collectors paused for about 1 ms, but their barriers cost 12 to 14 µs a sale, and the processes took 54 GB for 30. Rarer snapshots took the jobs' threads only from 12.8 to 12.4 µs.

## What the first fixes cost

[Those fixes](results/cost-of-first-fixes-0.4.1.md) took 11% more processor time. Profiles of bec99a1b and of the fixed code on six cores differ in one place: the host's thread rose from 19.9 to 26.2 µs a sale, and `EntityChange.end` from 0.9 to 7.4.
The digest's canonical form walks a whole resident section, of 500 cold strings, for the one sale that a batch has there.

The retries at the peak were not explained. The new rules of admission act only on calls that have been queued for seconds, and these waited for 30 to 220 ms. The six quiet runs had 17,700 retries in one and none in five, and the six disturbed ones had 1,000 to 195,000.
That fits the older rule by which a worker that is slower than the others refuses, but no counter has shown it.

## What stands in the way

**The p99 of 40 ms is missed.** Of the median's 30 ms, the commit took 15 on that host, the result 11, and the rest 3. A worker still pauses for 7 to 11 ms about every 4 s.
**So is the peak of 450,000.** The hot event's thread ran for 86 to 93% of the time there, while the workers and the log used 23 of the 32 cores. So cheaper sales elsewhere would not raise it.

The stores were [left alone again](511-storage-was-left-alone.md). Their 11 to 14 µs are applying a delta twice (6.6), packing it (2.6), and the synced note before each reply (0.6 to 2.3). No method has over 1.4, and the largest are Zstandard, the sync and misses that are overlapped already.
HTTP's 7 µs are 1.3 of parsing, and mostly wake-ups and writes. A request allocates 14 to 17 kB, and no place more than 0.7.
