# The hot thread goes first

## The problem

At the peak of ten workers on 32 cores, the hot event's thread waited for a core for 8 to 25% of its time, although up to a third of the cores were idle. Work comes in bursts there, and Linux gives that one thread no more than any other. On 16 machines it had waited for 27 to 39%.

## The options

These are single stages on six crowded cores, at 45,000 requests a second for one event. [A patch](prototypes/switches-under-overload.patch) has their switches, and those of the pace.

| | the host runs, and waits, % | |
| --- | --- | --- |
| relieved, as it was | 28, 19 | |
| never relieved | 44, 21 | So our guess was wrong that the encoders which it wakes take its core |
| encoders poll every 200 µs, so that it wakes nobody | 29, 15 | Encoders cost 7.0 µs a sale, not 5.0 |
| **its niceness is 10 lower** | 27, 6 | Chosen |

The JVM's `ThreadPriorityPolicy` would also move the collector and the compilers, and warns every user but root. Raising the niceness of all other threads needs no right, but would put a worker behind every other process.

## The result

Ten workers on 32 cores, with 500,000 offered. These are stages of 4 s of one run, in this order, in which other tenants took 2 to 8% of the time.

| | sold a second | the hot thread runs, and waits, % |
| --- | --- | --- |
| as it was | 262,000 | 66, 23 |
| host and codec threads preferred | 277,000 | 77, 7 |
| engines too, by 5 | 306,000 | 78, 9 |
| [turns of 8 ms](524-long-turns-under-a-backlog.md) only | 266,000 | 82, 16 |
| as it was | 256,000 | 64, 25 |
| host and codec threads preferred | 293,000 | 75, 6 |
| that, and turns of 8 ms | 341,000 | 88, 5 |
| turns of 15 ms only | 333,000 | 86, 12 |

At 213,000 the waits were the same with it and without: a hot median of 45 ms, and a p99 of 109 and 111.

The engines keep their priority, since every job's thread would inherit it, and one stage is little evidence. So does the decoder, which the engine starts.
A worker with under four cores does not ask, since its host could starve its engine. One that lacks the right goes on as before, as under the manifests for Kubernetes, which drop every capability.
