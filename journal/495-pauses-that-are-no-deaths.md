# Foreseen collections, fills, and two faults of drains

## A full collection was taken for a death

Under load a silence of 500 ms [counts as a death](268-how-long-a-silence.md). With heaps of 1 GB on four overloaded cores, a full collection took about that long, and cost a failover in two runs of two.

| option | verdict |
| --- | --- |
| Always wait 800 ms, or longer | Every real freeze pays for it, and a larger heap passes that limit too |
| Ask the kernel whether the process lives | It does for a frozen process too |
| **The worker says so beforehand** | Chosen. A full collection comes when the old generation cannot take the next promotion |

A worker with room for under three promotions, or with under a tenth free, says so in its answers to pings, and gets 2 s. A real freeze at such a time costs 1.5 s more.
Its first test still had a failover: one pause of 1.8 s raised the mean round trip of ten seconds above the limit for a slow link. Those samples are now left out.

This ran in the simulator, and the forecast in a unit test. **It was not tried against real collections.** A long young collection is not foreseen, and neither is a full one that a single huge array brings on.

## Pacing fills

A fill rested for as long as each step took. It now rests up to four times as long, by the square of how much slower its worker's calls are than before it.
On the 32-core host the p99 during fills was already only 1.3 to 1.6 times the usual, so we kept the limit low: partitions have one copy meanwhile, for at most 2.5 times as long. **Its gain was not measured.**

## A call that a planned change failed

In [a rolling restart under overload](results/check-before-0.4.0.md), one call got nothing for 9.6 s and failed 5 ms after a planned change. A change queues every running call again, but left it the time of its first turn.
The next tick then took it for one that had waited over `queueTimeoutMillis`, 8 s, and answered 503. Its wait now begins at the change. The cause was read from the code and fits both times, but the record has no status to confirm it.
The 9.6 s themselves are probably the known issue of long chains under overload.

## A wait that ended early

A `?wait=2` for a run answered "waiting" after 1.2 s, 9 s after its worker was told to stop. That is the rule that a draining worker ends each wait after a second, so that its clients move on. The manual did not say so, and now does.
