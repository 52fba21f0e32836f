# Timers, effects and deletion

A new user who built a ticket shop needed hand-made expiry, an outbox, a poller and a refund saga, and could delete nothing. The API was fixed
beforehand ([the rules](../docs/timers-and-effects.md)). This page is about how it meets the scheduler and the store. One design was built and measured.
The alternatives below were rejected on paper.

## What is pending is a field

`AddHiddenMembers` adds a timer field, an outbox and their methods as plain bytecode, before every other stage. Gates, undo, lending and codecs then needed no change.
A wake or an answer is a call of an added workflow. An entity with anything pending has a short summary after its stored form, so that the engine can index it without decoding it.

## Positions that are not known yet

`Request.id()` in a wake, and the ID of an effect, contain the position. But a transaction starts before its batch is ordered, and a rehearsal's result is used at a later position.

| option | why not |
| --- | --- |
| send all such requests straight to a huddle | nobody knows beforehand that a request will send an effect |
| patch the ID into the state afterwards | the application may have hashed `Request.id()` into anything |
| **ask the host for the position, and let it discard a run that asked too early** | chosen |

Reconnaissance knows the position from the first hop on, which is before any entity runs, so an uncontended wake or sender stands like any other. A rehearsal that asked
keeps only its keys. A long request that sends would then be rehearsed for ever, so once it is overdue and first in its batch, it runs there in full.
A wake whose keys depend on its position may miss after every rehearsal, so it is handed back and submitted afresh.

The engine's own ID for a wake is a dated UUID, and not `§` and the position. So the ledger, retries after a failover and expiry work unchanged. It also seeds
`Request.random()`, so a wake that draws a key at random finds the same one when it is deferred.

## The index

The store has no order. Time buckets as stored values were the plan, but a million timers at one instant would rewrite one huge bucket for each insertion, and finding the next bucket needs a directory anyway.
So each partition has a B+ tree of two levels, with 32 entries in a page, stored as ordinary keys of that partition. Deltas, standbys, bases and backups carry it, and a new owner reads one root for each partition.
Entries are removed at once and not lazily, or an erased person's key would stay until their timer's time.

## One clock is not believed

The log's time never goes back, so a leader whose clock jumped an hour ahead would have released every hold. `ClusterClock` uses the median of the leader and its children in the tree when the leader is over a second from it.
With one worker, or when most clocks jump, nothing helps.

## What the simulator found

`bin/baton simulate schedule --pending` passed 200 seeds at once, and failed at seed 592: a key was created twice. A host may keep a copy of a busy object from batch to batch. Until now such a copy
could never be absent, so the owner let a third worker assume that the key was free while the keeper created it again. The owner now refuses that assumption for any object that has a keeper.

`bin/baton simulate faults --pending` passed 400 seeds, and failed at 989 and 1750 of 2,500: a worker never joined. A clock had jumped, the log's time stood still, and an owner submitted an early wake
at every tick. Those seeds cut a snapshot every 25 ms, and a newcomer counts as warm only within one snapshot of the latest. A pause after an early wake hid both causes,
which were [fixed later](simulator-findings.md#a-worker-that-never-joined).

## On real processes

All on one host of 32 cores with three workers and three log nodes, while other work held its load average between 40 and 90.

`benchmarks/pending/holds.py` sells through a kill, a wipe, a frozen worker, a frozen log under killed workers, a killed log node and a blackout, with one delivery in five going wrong.
It then gives one worker an old disk and wipes the others, and audits again. Networks are cut only in `bin/baton simulate faults --pending`.

| run | holds | charges | taken | orders | refunds | effects delivered more than once | both audits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 16,100 | 14,933 | 9,850 | 9,339 | 511 | 1,682 | agree |
| 2 | 14,360 | 13,142 | 8,665 | 8,119 | 546 | 1,637 | agree |

`benchmarks/pending/speed.py timers` has 10.5 million timers pending, while another million fall due at 50,000 a second. Late means that the wake's `Request.time()` is over 1 s after the due time.

| run | over 1 s late | live heap of a worker, with 0.5 and 10.5 million | first reply after a kill, with 0.5 and 10.5 million |
| --- | --- | --- | --- |
| 1 | 1.79% | 25 and 195 MB | 239 and 154 ms |
| 2 | 0.03% | 26 and 188 MB | 284 and 145 ms |
| 3 | under 0.01% | 28 and 189 MB | 140 and 99 ms |

So the target of 1% was missed in one run. The heap is not flat either. Of the 188 MB, 64 were the collector's filler and 108 were arrays of `long` and `int`.
The index's roots should come to about 4 MB of those, which leaves the store's recent slots; that was not checked further.

`benchmarks/pending/speed.py sales` counts whole sales against a payment server that answers at once. The first version gave 4,189 a second. It counted a delivery as in flight
until its answer had committed, so the bound on connections also bounded the answers in a batch. With a bound for each it gave 8,531. Each figure is from one run.
