# How large a batch should be under overload

**Superseded.** This is about the first scheduler, which [deferral replaced](62-deferral.md). Its commands work at aed3503.

**To repeat it:** At aed3503, `benchmarks/breakdown.py --workers 4 --in-flight 30000`, with the profiles and rates in [the raw output](results/one-host/past-the-peak.txt).

## The problem

Offered four times what it could serve, a cluster of 4 workers sold 28,000 to 39,000 a second, against
56,000 when offered 60,000. Its batches had grown from about 600 to the bound of 32,768, with nearly one
re-execution for each request. The guess was that large batches are slower for each request.

## What we tried

`BatchSizer` lets the leader climb towards the batch limit with the best rate while there is a backlog.
One run each: 4 workers, scale 0.01, 8 s at 150,000 requests a second, on a 32-core host with a load of
50 to 70 from other work.

| limit | sold/s | batches |
| --- | --- | --- |
| climbing, first version, which stayed near 32,768 | 26,671 | 9 |
| fixed at 2,048 | 17,704 | 201 |
| climbing, second version | 27,421 | 22 |

The first version searched only when a batch was cut off by the limit. Warm-up had raised the limit so
far that it seldom was. The second lets the limit follow the load down, and also searches when batches
take over 300 ms.

## What we chose

The runs did not support the guess, so the search stayed off, and was then deleted without a run on a
quiet host. Its last version is in the parent of f095482.

## The second look: uneven queues

On 128 workers, one 2 s eviction at 213,000 a second left sales at 146,000 for the rest of the run. One
worker answered 123,000 requests while the mean was 21,000. Admission went by the age of a queue, so a
worker took any burst for 400 ms, and a batch was divided in proportion to the queues. Every round then
waits for the worker with the largest piece. Retries make such bursts, since they all go to whichever
worker is accepting.

`Quotas` now bounds counts. A full batch is 1,280 for each worker, from 32,768 to 500,000. A worker gives
it at most two even shares, queues at most three, and refuses the rest before parsing it. The wait in a
full queue is then about three batches, however long those take. **This has not been run on the fleet.**

Six workers on 12 cores of a busy host (load 60 to 125), scale 0.1, 10 s each:

| version | best sold/s below overload | overloaded: offered, and sold/s |
| --- | --- | --- |
| before | 41,164, already saturated | 120,000: 40,417 |
| quotas | 57,604, not saturated | 120,000: 52,456 |
| quotas, batches of at most 8,192 | 70,841 | 150,000: 48,597 |
| quotas, again | 56,409 | 150,000: 55,542 |
| quotas, and a driver that keeps bodies for retries | 67,806 | 150,000: 64,805 and 67,883 |

The host's other work moved the peak more than any change did, so compare only along a row. Queues were
even: the six workers answered 91,100 to 100,000 each. Smaller batches did worse under overload, at 69%
of their peak: their queues are shorter, so refusals doubled, and the driver spent 3.5 of the 12 cores
on writing them again. It now keeps each body, which changes nothing that is sent.

Not done: dropping queued requests whose client has hung up, since a client that has only closed its
sending side still wants its reply.

## The third look: two rates that fell past their peaks

`tpcc` fell from 52,000 to 45,000 a second, and `uniform` from 173,000 to 127,000. We suspected the caches, the young
generation and refusals. It was none of those: both showed in counts, from a line printed for each prefix.

### Repair grows with the square

A late visit undoes all the later ones on its object. Counted on 16 simulated workers, with repair late:

| `tpcc` in a batch | 1,000 | 2,000 | 4,000 | 8,000 | 16,000 | 32,000 |
| --- | --- | --- | --- | --- | --- | --- |
| visits for each | 20 | 23 | 27 | 37 | 49 | 80 |
| work on the critical path for each | 8.6 | 9.4 | 12.1 | 16.9 | 20.8 | 27.5 |

So a backlog made batches slower, and itself longer. At worst repair overran its budget, and the batches huddled on one worker.

| option | |
| --- | --- |
| Split the batch into prefixes | Built, and no gain: the path was 22 at 3,750. A prefix is a few workers' pieces, so those few start all of it. |
| Limit the batch, by the chooser's costs | Built: a path of 17 against 55 on six workers. But that model takes a round for 0.3 ms, and would shrink batches on a slow network too. |
| **Limit the batch, by counted work and measured time** (`SizeLadder`, 4924284) | Only the leader needs the answer, so it may use a clock. |

The limit doubles until a rung is dearer in both, and applies only while the favourite policy repairs. Four workers on eight busy
cores, in turn, committed a second ([output](results/one-host/past-the-peak.txt)):

| offered | 20,000 | 30,000 | 80,000 |
| --- | --- | --- | --- |
| before | 19,915; 19,945 | 29,667; 20,325 | **20,481; 13,492** |
| after | 19,931; 19,990 | 29,716; 26,500 | **39,483; 28,525** |

`chains` and `transfers`, whose work grows in line, kept their batches of about 14,000. It was not timed on the quiet host, or on
separate machines.

### A trial taught the wrong shortcut

The run in which `uniform` fell sent 745 bytes a request instead of 319, which is what a guess without its shortcut sends. A trial
of repair on part of a large batch soon overruns and huddles, and `Horizon` took that for a full guess. Repair comes to objects in
other rounds, so a good shortcut gave way to one that fails, for up to 128 batches. In six simulated runs that happened twice (11.2 and
9.1 rounds a batch, with 688 and 547 bytes). Now a prefix that began with repair teaches it nothing, and the same six took 7.0 rounds.
We never caught the fall again on a real cluster, so this fits the numbers but is not proved to be that run's cause.

Our first guess was that repair had won its trial. But that sends 1,257 bytes, in 32 rounds.

## Checkout, on a quiet host at last

One run at scale 1 stayed overloaded for its whole minute, with full batches, and we suspected again that those are slower. So the limit
changed every 2.5 s within one overloaded run, at scale 0.5 (scratch code, at about 6a9b7ff, unaudited). In µs for each request:

| batches of about | 7,000 | 11,000 | 17,000 | 32,000 |
| --- | --- | --- | --- | --- |
| 10 workers | 4.60 | 4.40 | 4.18 | 4.04 |
| 11 workers | 5.66 | 4.94 | 4.78 | 4.46 |

The guess was wrong again: for huddled traffic, larger is cheaper. That host was simply slower, at 4.85 µs.
