# Where the time goes in 0.4.0, on one host

This follows [500](500-where-the-time-goes-on-one-host.md), on the same kind of host: ten workers, three log nodes and the driver on 32 cores, at scale 0.05. [The results](results/one-host-0.4.0.md#0026f5a3-in-turn-with-031) have the command and every run of 0026f5a3.

## The table

| at 213,000 a second | mean ms, in the quietest run | the limit | what it waits for |
| --- | --- | --- | --- |
| admission | 0.5 | 0 | the engine's next turn |
| travel to a host, and back | 5.1 | under 0.3 | a paced turn at each hop |
| at the host, before its batch | 0.7 | 0 | the seal |
| positions | 3.0 | under 0.2 | a trip to the leader, in paced turns |
| the run | 2.1 | 0.01 | the rest of its batch |
| the commit | 6.6, of which the log 3.2 | 1, for one sync | the manifest before it, and then its own |
| the rest of the client's median of 24 to 25 | about 6 | 0.1 | the driver's batches and HTTP; not split further |

The limits are estimates. The cores are 42% idle at that rate, so the wait is one of hand-overs.

| µs a sale | 0.3.1 at 213,000 | 0026f5a3 | 0.3.1 at its peak | 0026f5a3 |
| --- | --- | --- | --- | --- |
| engine threads | 26.4 | 27.7 | 23.2 | 16.5 |
| host threads | 22.8 | 18.4 | 14.6 | 13.9 |
| encoders | 2.1 | 1.7 | 5.0 | 3.5 |
| jobs: stores, deltas and appends | 11.7 | 14.4 | 10.0 | 10.4 |
| HTTP | 5.2 | 6.8 | 4.8 | 7.2 |
| log nodes | 8.4 | 11.3 | 6.0 | 5.6 |
| the JIT | 6.2 | 3.1 | 3.2 | 2.3 |
| all, with the rest | 85.4 | 86.3 | 69.3 | 63.4 |

Those are the second pair of runs. The limit is about 9 µs. By the innermost package of each stack (async-profiler, 2 ms), the workers' 79 µs of one profiled stage at 213,000 were:

| state and stores | sockets | the threads' loops | scheduler: host, wire, owner, origin | codecs | running steps | HTTP | the JIT | the application | stacks without a frame of ours | the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17.0 | 5.9 | 5.0 | 4.6, 3.0, 2.4, 1.5 | 3.3 | 4.7 | 3.3 | 2.7 | 0.9 | 15 | 10 |

## Two guesses of page 500

**The peak's seconds did not alternate because of the collector.** At a86ffafd we traced answers in steps of 100 ms beside every pause, snapshot and admission window. The hot worker paused for 31 to 42 ms every 1.8 s, and snapshots ran back to back, and neither matched the dips.
The sum of the windows swung between 39,000 and 95,000 in about 2 s, and answers dipped whenever it fell. With only 30,000 in flight the swing went, and the mean was 307,000 against 274,000 to 293,000. The window is now damped.

**Slow commits were not pauses either.** Of 305 commits over 8 ms in 15 s, 4 met the leader's collector and 9 a log node's. An append of 50 kB took a median of 3.9 ms and a p99 of 17, where a plain write and sync beside it took 1.0 and 9.3.
The disk took 250 MB/s meanwhile. Kafka synced three files for an append, and with one the median fell to 2.1 and the p99 to 9.9. Snapshots at 1.3 a second, not 7, saved no processor time that a disturbed run could show.

## Options, one run each at a86ffafd

| | at 213,000: hot and cold median, ms | µs a sale | the peak |
| --- | --- | --- | --- |
| ten workers | 37 and 31 | 90.2 | 274,000 and 293,000 |
| with the JVM's usual inlining | 30 and 26 | 89.8, of which the JIT still took 10.2 | 309,000 |
| eight workers | 29 and 24 | 79.6 | 300,000 |

The first row had the probe of the disk beside it. The usual inlining seems to save about 3 µs of the engines' and hosts' 47, but was still compiling after 40 s, so [the limit on inlining](466-options-of-the-jit.md) stays.

## What stands in the way

- **A p99 of 30 ms:** the median alone is 25, spread over the hand-overs above. After that come slow commits, which covered most of the ticks of 10 ms that had few answers.
- **The peak:** the hot event's thread runs for 83 to 92% of the time, at about 8.5 µs a hot sale, while 23% of the cores are idle. The application's steps were 36 to 46% of that thread.
- **35 µs a sale:** no part is over a quarter of the whole.
