# Reads that wait for the disk, and recovering much state

```sh
sudo benchmarks/page_out.py DIR 22    # beside transfers between random accounts
```

## The problem

A store's files are mapped, so reading a page that the system has dropped stops the reading thread. That was the engine's, so one cold key held up every request at its worker.

| option | what is wrong with it |
| --- | --- |
| Read every key on other threads | It costs two wake-ups even when the state fits, and a value may be stale when it arrives. |
| Ask the system about every key | One or two system calls cost more than the read. |
| **Ask about one key in 128, and about all for a while after a miss** | A few reads still block until a sample misses. |

`Paging` asks with `mincore`. A message whose key is missing waits in `ColdReads`, while a job has the system read the pages of up to 128 keys at once. The job returns no value: the shard reads the key afterwards, as usual.
A continuation that meets a cold key on its own worker hops to it, as if it were remote. In a fifth of the fault simulation's seeds, every third read is cold.

**These reads still block:** a host's ask, since it must keep its order with that host's returns; a replay; the index of timers and effects; and every read of the scheduler with rounds.

## Measured

Six workers with heaps of 660 MB held 30 million accounts, and shared four busy cores with the log. Clients sent 6,200 random transfers a second, in posts of 100. A probe read one account again and again.
No memory limit was set. Instead the command above paged out the same three quarters of the stores' files every second. Each row is one run, in two halves of 10 s.

| | engines waiting for the disk | posts, p50 / p99 in ms | the probe |
| --- | --- | --- | --- |
| nothing paged out | not sampled | 17 / 52 | 9 / 34 |
| reads block | 4.3% of the time | 76 / 531, then 27 / 151 | 21 / 235, then 9 / 66 |
| reads are set aside, 7,000 a second | 0.2% | 197 / 482, then 42 / 147 | 51 / 259, then 12 / 81 |

**The engines no longer wait, but latency did not improve here, and its medians were worse.** This disk is quick, and cores were scarcer than it. The gain should show with a slower disk or a higher rate, neither of which was measured.

## Recovery

One run each on the same state, under about 1,000 transfers a second. The last column is only scaled from these, for four cores a machine.

| | measured | a billion objects on 16 machines |
| --- | --- | --- |
| all workers restart, with their files uncached | 19.4 s of silence, of which 8 to 11 s open the stores | about 30 s |
| a worker returns with an empty disk | it serves its 5 million after 13 s | about 100 s, without its standbys |
| two of eight workers die, with both copies of 1.1 million | 4.1 s of silence | see below |
| two of six, with 2.5 million | 2.6 s | |

**Losing both copies will take well over 5 s at that size.** About 10 million objects would come from the log. Reading it took the largest part of the restoring jobs' time, since a partition has a piece in every delta since the last base, and each costs a fetch of 256 kB or more.
So the time grows with the age of the base. A second standby would avoid that, for about 2.5 µs a sale and half as much disk again. It was not built.
