# Read storms, and the lone read

```sh
bin/baton bench --profile read-storm --rate 213000 --urls ...
```

## A hundred hot pages

The aim is a million reads a second on 16 workers. Identical reads shared a run only within one turn. By arithmetic, a turn has about 250 reads of 100 pages, so there would have been more runs of reads than sales.

| a read waits | runs of one page, on one worker | |
| --- | --- | --- |
| for nothing, and a cache answers | few | It would not be fresh |
| for a timer | one in each period | A lone read would wait too |
| **until the identical read that is running has ended** | one in each round trip | As in group commit. A read takes half as long again in a storm, and no longer by itself |

We built the last. A read waits 50 ms at most, so a slow run does not double the next one's wait. Those that share a run no longer count towards the worker's open requests, where they would have kept sales out.

Two workers on four shared cores answered 24,883 reads a second beside 4,722 sales, and every read was fresh. 97% of them shared a run, and admitting a request took about 0.7 µs of the engine's thread.
**It has not been measured on 16 machines.**

## A read on an idle cluster

A read still waits for a manifest, so it takes as long as a call. On a quiet host an idle call took 10.1 ms, of which the log took 5.4. **The aims of 3 ms for a read, and of 1 ms beyond the append for a call, are missed.**
That driver looks for due requests only once in a millisecond, which is part of the figure.

A leader could prove that it still leads without an append, by having the replicas confirm the control stream's end. That takes three round trips to Kafka, and no sync. We designed it and did not build it.
The manifest also makes the read's *time* durable. Without that, a new leader with a slower clock could give a later call an earlier time than a read has already shown. It needs a bound on the time that is logged ahead.
