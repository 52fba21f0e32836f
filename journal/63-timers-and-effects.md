# Timers, effects and deletion

**To repeat it:** `benchmarks/faults/run.py holds`, `hostile` and `pending-speed timers`, and `bin/baton simulate faults --pending`.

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
which were [fixed later](17-simulator-findings.md#a-worker-that-never-joined).

## On real processes

All on one host of 32 cores with three workers and three log nodes, while other work held its load average between 40 and 90.

`benchmarks/faults/run.py holds` sells through a kill, a wipe, a frozen worker, a frozen log under killed workers, a killed log node and a blackout, with one delivery in five going wrong.
It then gives one worker an old disk and wipes the others, and audits again.

| run | holds | charges | taken | orders | refunds | effects delivered more than once | both audits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 16,100 | 14,933 | 9,850 | 9,339 | 511 | 1,682 | agree |
| 2 | 14,360 | 13,142 | 8,665 | 8,119 | 546 | 1,637 | agree |

`benchmarks/faults/run.py pending-speed timers` has 10.5 million timers pending, while another million fall due at 50,000 a second. Late means that the wake's `Request.time()` is over 1 s after the due time.

| run | over 1 s late | live heap of a worker, with 0.5 and 10.5 million | first reply after a kill, with 0.5 and 10.5 million |
| --- | --- | --- | --- |
| 1 | 1.79% | 25 and 195 MB | 239 and 154 ms |
| 2 | 0.03% | 26 and 188 MB | 284 and 145 ms |
| 3 | under 0.01% | 28 and 189 MB | 140 and 99 ms |

So the target of 1% was missed in one run. The heap is not flat either. Of the 188 MB, 64 were the collector's filler and 108 were arrays of `long` and `int`.
The index's roots should come to about 4 MB of those, which leaves the store's recent slots; that was not checked further.

`benchmarks/faults/run.py pending-speed sales` counts whole sales against a payment server that answers at once. The first version gave 4,189 a second. It counted a delivery as in flight
until its answer had committed, so the bound on connections also bounded the answers in a batch. With a bound for each it gave 8,531. Each figure is from one run.

## Real cuts, and the outside checker

Until now the network was cut only in the simulator, and `faults check` knew nothing of wakes and answers. `run.py holds --cuts` adds eight cuts of 8 s, with nftables:
the leader, another worker, or the leader and a log node from the rest; the leader or all workers from the log; the workers from each other; and the replies of the log or of the
payment server. Clients reach every worker throughout. The first run passed: 46,500 holds, and 28,502 charges taken for 25,988 orders and 2,514 refunds ([output](results/timers-and-data/holds.txt)).

The checker now merges the feed's wakes and answers with the replies, by position. That alone would miss a lost timer, since the serial run then lacks the wake too and every reply agrees.
So the history says where the faults had ended, and whatever the serial run has due there must be tried afterwards. A delivery is looked up at the position in its ID.
The feed is followed from the start and not read at the end, when the log may have been trimmed.

| run | verdict |
| --- | --- |
| `run.py holds --cuts`: 289,878 replies, 65,594 wakes and answers | passed, and again after the changes below |
| `faults run` on Kestrel's holds through all ten faults: 372,408 replies, 78,873 wakes and answers | passed |
| planted: effects are posted once their batch has run, before it counts | 39 deliveries that no transaction sent. Kestrel's audit failed too. |
| planted: one timer in 5,000 is skipped | two timers that never woke. Every reply agreed. |

The order of wakes and answers still comes from Baton's own feed. An application that uses `Request.random()` cannot be judged.

## The heap, and lateness, on a quiet host

We had not checked what the 190 MB were. If they are [the store's recent slots](45-flat-memory.md), they stop at a sixteenth of the heap, whatever the keys are for. So we
varied the heap and the number of timers ([output](results/timers-and-data/timers.txt)). The figures are the largest worker's.

| `run.py pending-speed timers` | live heap in MB, at each quarter of the timers | over 1 s late | first reply after a kill, with few and with all |
| --- | --- | --- | --- |
| 10 million, workers of 4 GB | 124, 167, 181, 204 | 0 of a million | 224 and 109 ms |
| 30 million, workers of 4 GB | 206, 225, 243, 229 | 0 | 162 and 126 ms |
| 10 million, workers of 1 GB | 64, 67, 66, 75 | 0 | 199 and 87 ms |
| 10 million, workers of 2 GB, all on five cores, after the change below | 95, 139, 154, 157 | 0 | 139 and 105 ms |

The level follows the heap and not the timers, so we changed nothing: a smaller allowance would only make every application's store merge more often. What does grow is the index's
roots, by 12 bytes for a page of 16 to 32 timers on their owner. By that count 120 million timers take under 100 MB of the whole cluster's heap.

**We did not find the cause of the 1.79%.** We guessed that other work had taken the CPU, but beside 96 spinning loops no wake was late either. That host's disk was shared too, and a wake waits for the log like any call.

On the quiet host, hold, pay and confirm gave 20,799, 23,930 and 24,874 whole sales a second on three workers, with the load and the payment server in Python beside them.

## A class whose wakes never end

That bad receivers and wakes cost only their own work had been tested for one entity at a time. `benchmarks/faults/run.py hostile` makes 100,000 of them, beside innocent calls, timers and effects.
All kinds passed but one, which we had not thought of as throwing: a wake that loops until `LimitExceeded`, as after a bad deploy. Each runs a hundred million turns,
and those filled the owner's room for wakes, so **no other timer fired**.

| step | p99 lateness of innocent wakes |
| --- | --- |
| before | some had not ended a minute after the load |
| A class may take three quarters of the room that the others leave, and comes back for what the cursor has passed over | 12.8 s, since all wakes still shared one queue for a batch |
| Each class also has a queue of its own there, like a client | 2.6 s beside another cluster, and 0.9 s alone |

With everything on five cores, the other kinds took innocent calls from a p99 of 39 ms to between 127 and 659, and no innocent wake's p99 passed 465 ms
([output](results/timers-and-data/hostile.txt)). Looping wakes still share the one thread for rehearsals with other long requests, which was not measured.

A cursor for each class would have been simpler, but every page of the index would be read once for each class. An even share of the room would slow an application that has many classes and one busy one.
