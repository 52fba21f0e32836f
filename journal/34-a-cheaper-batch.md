# A cheaper batch

**Superseded.** This is about the first scheduler, which [deferral replaced](62-deferral.md). Its commands work at aed3503.

**To repeat it:** At aed3503, `bin/baton study` and `benchmarks/breakdown.py`. The code that timed each round was not kept.

## The problem

One host peaked at about 150,000 sales a second with most of its cores idle, and `tpcc` and `chains` missed their aims.
We had blamed a flat profile. Timing each round on each worker showed where the time went. On 8 workers, for each
request:

| | start | buyer | event | section | wallet | payee | plan | huddle | order | close | finish | waiting |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a cold worker, µs | 0.26 | 0.60 | 0.27 | 0.51 | 0.44 | 0.31 | 0.34 | 0.49 | 0.32 | 0.50 | 0.16 | 3.6 |
| the hot worker | 0.26 | 0.69 | 0.57 | 0.40 | 0.48 | 0.38 | 0.38 | 1.88 | 0.20 | 0.99 | 0.15 | 1.4 |

So the guess, whose results are all thrown away, was more than half of a cold worker's work. And the hot worker spent
half as long again on encoding objects that had left its cache since it ran them.

## How we measured

Steps were compared on one thread that plays all the workers in turn. **Path** adds up the slowest worker of each round,
and **work** all of them, in µs for each request. That harness and the timing of rounds were scratch code, and are not
kept; `bin/baton study` counts the same rounds and calls. The host was busy, and the same code varied by half as a
neighbour came and went, so old and new ran side by side. Real clusters then ran on a quiet 32-core AMD EPYC machine, for
10 s at each rate, once each, audited ([output](results/one-host/rounds-timed.txt)).

## Checkout

Batches of 10,000 on 16 or 20 workers.

| step | rounds | path, before and after | work | peak on the quiet host |
| --- | --- | --- | --- | --- |
| Belongings go back at once (5c2efbf) | 10 | 2.88 to 2.61 | 23.8 to 22.6 | 155,000 |
| Outcomes are offered early (fad34e4) | 9 | no change | no change | |
| A shortcut scouts what is in hand (f41f662) | 8 | 2.27 to 2.07 | 19.4 to 17.4 | 176,000 |
| Scouts follow references (a67c83b) | 8 | 2.39 to 2.31 | 17.6 to 16.1 | 197,000 |
| Reports say where scouts are still going | 7 | not separated | | |
| Small values are encoded without hashing (31a7fc9; `all-hot`) | 7 | 5.09 to 4.74 | 14.8 to 13.8 | |

The store and the collector got cheaper between those real runs too ([one host](27-one-host.md)), so the last column
isolates nothing.

**Belongings.** Nearly all lent objects have one visitor. They now stay as bytes in their packet until that
transaction starts, and are encoded and sent back as soon as it has run. If it runs again, or anyone else comes for one,
they are recalled and become ordinary loans.

**Offers.** The closing round used to wait for a round in which nothing was sent. Now every worker sends its outcomes in
the round that was the last in recent prefixes, and they stand if the tally is quiet.

**Shortcuts.** A checkout has its wallet in hand two hops before it calls it, and the payee is in the section's state.
So the guess now stops at the event, and scouts claim the rest. The scheduler learns which round and which classes from
one full guess, and keeps a shortcut only while it saves rounds. `express` and `uniform` take one too. `pick` and
`stadium` do not, and cost what they did.

## Other traffic

| step | | rounds | visits for each request | path |
| --- | --- | --- | --- | --- |
| `tpcc` on 12 workers, with look-ups fused | | 70 | 60 | 13 |
| Replicas of constant entities | 6233ae4 | 43 | 39 | 9 |
| Rewind from the visit that clashed | 9aa3778 | 43 | 33 | lost in the noise |
| Repair late | a67c83b | 51 | 28 | 6.7 |
| `chains` on 12 workers | | 12 | 14.6 | 3.6 |
| Repair late | a67c83b | 14 | 12.1 | 2.4 to 3.3 |

On the quiet host `tpcc` went from 24,000 and 31,000 a second to 53,000, and `chains` from 131,000 and 138,000 to 215,000.

**Replicas.** An entity whose fields are all final and plain can never change or go away, so every worker may keep it.

**Repair late** lets a thrashing object answer in any order, and runs its visitors again, in order, once all is quiet.
The model had rejected this, because it takes checkout over 400 rounds. But where the order seldom changes an answer it
replaces a rewind in every round with one, and the chooser only takes it there.

## What we did not build

- **One worker with many threads** would avoid every hop on one host. But one worker has no standby, and the serial
  thread alone would need about 4 µs a request, which is no better than the path that we had.
- **Guessing the next batch during the huddle** would leave only the hot worker's own time. But the guess at the hot
  event must start from that huddle's result, or it names the wrong sections.
- **Threads that decode and encode for the huddle** could take half of its 4 to 6 µs a transaction, less the cache
  lines that then cross between cores. This is the best idea left.

## Wrong guesses and failures

1. *"An object with one visitor in the guess has one in the huddle."* Not a section that the guess only just reached.
   That cost two or three rounds a batch. Large objects are no longer belongings, nor are classes that strayed lately.
2. *"The event's visit has the wallet in hand."* It passes those frames on without opening them. The first following
   shortcut missed every wallet and took 14 more rounds, until the visit before it scouted too.
3. *"Encoding an object is harmless."* A hot object keeps the writes of aborted transactions, which may not be storable.
   An early offer or a scout could have stopped the worker. We found that by reading, after it was committed.
   `simulate schedule --steady` was written for it, and fails when either fix is taken out.
4. *"A shortcut that failed will fail again."* One real run did without any for its first 10 s. We take it that they had
   failed on the warm-up's small batches, which sprint anyway. A prefix twice as large now gets a new trial.
5. *"Seal the next batch after the huddle, and requests wait less."* It left a gap of 3% between batches on one host, and
   we took it out. It may still pay on many machines.
6. *"Cache misses are the cost."* The huddle runs from the cache now and still takes 4 µs a transaction on a core of its
   own, or 6 when the core's other thread is busy. A sixth of that is the application's search for a seat.
7. *"Cold huddles could make their orders while they wait for the hot one."* 19f346d lent them the absent order, and
   the next commit reverts it. It saved 0.10 µs in the last two rounds and spent as much in the three before: a path of
   2.04 to 2.08, against 2.03 to 2.06.
