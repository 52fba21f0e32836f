# Scheduling a batch with a hot object

**Superseded.** This is about the first scheduler, which [deferral replaced](62-deferral.md). Its commands work at aed3503.

**To repeat it:** At aed3503, `bin/baton study` and `bin/baton simulate schedule`.

## The problem

A batch must give the serial result, and 30% of checkouts go to one event. A lock on that event is held for a whole
call chain, so the textbook scheduler (Aria with ordered locks behind it, as in Styx) needs 23,485 rounds for 10,000
checkouts on 128 workers. A round costs milliseconds there.

Figures written **a / b / c** are counts from `bin/baton study`: rounds, calls for each transaction, and work on the
critical path for each transaction. A serial checkout makes 7.0 calls. The full tables are in
[journal/results/scheduling](results/scheduling/README.md). Timed runs had 4 workers on a host that was **very
busy** (load 65 to 115 on 32 cores), lasted 6 s, and were made once unless two figures are given. Trust their rounds
more than their times.

## The options

We first counted them in a model with no compiler, no parked frames and global knowledge, and then built them.

| 10,000 checkouts, 128 workers | the model | the real engine |
| --- | --- | --- |
| Ordered locks | 20,228 rounds | 23,489 / 12.6 / 6.2 |
| Repair alone: undo and rerun whatever ran too early | 296 / 320.6 / 151.5 | over 400 rounds |
| Repair first, and huddle around what thrashes | 39 / 12.6 / 8.5 | 32 / 16.6 / 9.3 |
| Huddle first: guess, lend the objects to one worker, run in order there | 21 / 10.2 / 6.0 | 14 / 10.5 / 5.8 |
| Huddle early: do not wait for the last guesses | not modelled | 16 / 10.5 / 5.8 |
| Huddle early, with a learned horizon (below) | not modelled | 11 / 11.5 / 5.3 |

The last row has 1 million buyers and the others 2 million. An earlier count with 1 million gave 16 / 10.5 / 6.9 for
huddle first and 13 / 10.5 / 6.9 for huddle early, so those two are close. With 50,000 checkouts, huddle early takes 13
rounds and 13.3 calls.

No policy wins everywhere. On `transfers`, repair alone takes 6 / 2.2 / 0.8 against 9 / 4.0 / 6.8, because a deposit's
answer never changes, while a huddle drags every payer to one worker. So `PolicyChooser` keeps a favourite and now and
then tries another. It chooses among huddle early, repair alone and huddle first. Repair first never beat all three in
any row, so it is tried only with `--set policies=...`. Repair alone has a budget, past which the same batch huddles.

### The model's wrong guesses

1. *"Repair settles in two or three passes."* Only if failures roll back. A hand-written refund carries an outdated
   hold back to the hot object, and the errors feed each other: 177 to 296 rounds.
2. *"Let busy objects wait for quiet, and rewind once."* Up to ten times the rounds, and over 400 for checkout.
3. *"Fetch everything to one worker."* 55 rounds and a path of 163, and 30 against 0.3 on uniform traffic.
4. *"Huddles always end."* 7.5% of random programs never did, because a late abort made the huddle hot again. So a
   verdict applies at once, and the number of huddles is capped.

## Where the engine differs from the model

- **One broadcast, "retract from hop h"**, replaces a retraction for each message and attempt numbers. Lock-step makes
  that safe. The cost is that every worker reads every retraction.
- **The unit of rewind is a transaction's whole stay on a worker**, so local calls are direct calls. The cost shows with
  few workers, where a stay covers many objects and a rewind spreads: repair alone runs `tpcc` in 66 calls a
  transaction on 4 workers, and 22 on 16 (at half and full size, against 14 serial).
- **A huddle is a whole connected component** of the conflict graph, not "whoever asks first". One late write to a
  shared buyer would otherwise rewind the whole hot huddle. Reasoned, not measured.
- **Request IDs are claimed alongside the first hop**, so they cost no round.

## Making the other profiles fast

Counted on 16 workers with batches of 4,000, as the mean of 4 to 20 batches.

| step | checkout | pick |
| --- | --- | --- |
| At the start | 14 / 10.6 / 7.3 | 49 / 47.6 / 37.6 |
| Stop the guess at the horizon, and send scouts on an abort | 15 / 10.2 / 7.2 | 40 / 40.7 / 31.7 |
| Huddle every shared object at the horizon, and let scouts see parked frames | 11 / 11.3 / 7.2 | 40 / 31.4 / 21.5 |
| Do not count scouts as finds, and huddle everyone if the tail is long | 11 / 11.3 / 7.2 | 18 / 23.9 / 13.3 |
| Skip the last round's calls at hot objects | 11 / 11.1 / 6.7 | 16 / 22.8 / 12.3 |

**The horizon.** A guess is only for finding objects. `pick` meets all of its objects in its first few hops, and then
goes back and forth between them for thirty more. So one guess in 129 runs to its end, and the others stop at the
round in which it last found anything (`Horizon`). An object that is only created at the very end does not count.

**Scouts for aborts.** Two buyers want one seat, and the guess lets the wrong one win. The rightful winner never
reaches its wallet, so the huddle lacks it, and about twenty such misses rewound the whole huddle and forced a second.
Now a transaction that aborts in a guess is counted as a visitor of the entities that it had in hand (`Scouts`). Second
huddles fell from one a batch to none. Timed at 10,000/s, `pick` went from 64 rounds and a p99 of 1,311 ms to 16 rounds
and 133 ms.

**Scouts for long lists.** If a transaction's first call goes to one of 64 or more strings among its arguments, the
others are fetched too, and it runs in a huddle. Timed at 5,000/s, checkout's p99 beside one 1,000-call workflow a
second went from 342 ms to 101, 202 and 214 ms in three runs. Without that workflow it was 157 ms. **A loop that works
out its keys gets no help**, and still holds its batch for all its hops.

We also thought of lending an object at the moment that a huddle misses it. It was not built, since the scouts left
`pick` without retractions or second huddles, and each loan would cost a long transaction two full rounds.

## Lock-step rounds against a tail without rounds

Both are in d21816c. When few messages are left, a transaction sprints from worker to worker while its launcher holds
the round open. `--set sprintsPerWorker=0` is pure lock-step. Two runs of each, alternately:

| | lock-step: rounds | p99, ms | sprints: rounds | p99, ms |
| --- | --- | --- | --- | --- |
| `loops`, 10/s | 944, 1,014 | 520, 643 | 3.4, 3.4 | 178, 330 |
| `checkout`, 1,000/s | 11.0, 11.4 | 139, 175 | 9.5, 11.1 | 116, 220 |
| `checkout-with-long`, 5,000/s | 10.4, 10.0 | 192, 239 | 10.3, 10.4 | 202, 214 |
| `checkout`, 20,000/s | 11.2, 10.0 | 614, 183 | 10.1, 10.9 | 187, 643 |

Sprints stay. They cut the median of `loops` about fourfold (272 and 356 ms to 74 and 84), and the other rows differ by
less than the host's noise. At 1,000/s they cost 16 to 20% more CPU for each sale. Not measured on many machines, where
a round is dearer.

## Lending for each batch against lasting placement

Lasting placement is 73ed0a9, and d14e36f reverts it. It placed an entity by its key up to the first dot, so a buyer
lives with its wallets, an event with its sections and promoter, and a warehouse with all that it holds. Huddles were
still needed, since a checkout joins two such families. Counted on 16 workers, not timed:

| | by the whole key | by prefix |
| --- | --- | --- |
| `checkout` | 11 / 11.3 / 7.2 | 10 / 11.2 / 7.2 |
| `stadium` | 14 / 12.5 / 7.0 | 13 / 12.6 / 7.2 |
| `pick` | 18 / 23.9 / 13.3 | 12 / 25.6 / 12.1 |
| `tpcc`, huddle early | 95 / 30.2 / 43.3 | 98 / 31.7 / 48.4 |
| `tpcc`, repair alone | 98 / 21.8 / 12.7 | 100 / 123.9 / 44.9 |

Lending stays. Placement saves rounds on tickets, and six of them on `pick`, but leaves the hot worker's path as it was,
and that is what limits the main job. It makes the best policy for `tpcc` 3.5 times worse. An application with keys
like `user.123` would have all of them on one worker, and no rule that is stored can be changed later. A hint that the
programmer gives would avoid that last fault; it was not built.

Much later we timed the two in turn, three short runs each ([output](results/scheduling/placement-timed.txt)). Checkout sold
178, 168 and 229 thousand a second with lending, and 163, 208 and 194 with placement, which is no difference that those runs can show.
`tpcc` did 30, 47 and 50 thousand against 17, 20 and 44.

## Our wrong guesses

1. *"A huddled checkout will cost the hot worker 8 µs."* It cost about 15. Eight four-core machines sold 99,679/s at
   overload, and 113,512/s after a946064 (one run each; [raw output](results/fleet)).
2. *"An object that the guess only read can be copied."* That spoiled 1 batch in 183, because a buyer shared by two
   declined checkouts is written only late. An object with few readers now counts as written if its class ever was.
3. *"That 5 s stall is a trial of repair first."* It was a worker evicted as silent while it was being profiled.
4. *"A shorter guess means fewer rounds."* Alone, it gave checkout 15 rounds for 14. Groups that had not clashed yet
   were left out of the huddles, and clashed afterwards.
5. *"It can do no harm."* It made `stadium` worse (14 / 11.9 / 7.6 against 13 / 11.3 / 6.8), probably because a
   cancellation can name an order of the same batch. Short guesses must now keep saving rounds, or they back off.
6. *"Calls and messages are all the work there is."* Repeated visits were left out, so repair looked cheap. Timed,
   `chains` at 15,000/s fell behind with 84,000 repeats a batch and a p99 of 1,819 ms, against 201 ms before. With
   repeats counted (b1f9208), it was 138 ms.
7. *"TPC-C is made for placement by warehouse."* Its items live elsewhere, so an order leaves its warehouse for every
   line, and each return rewinds the later orders there.
8. *"A guess ends by itself."* A hot object undoes nothing, so a parked frame that ran there again kept changing its
   answer, for 2,817 rounds in one seed. A guess that finds nothing for 32 rounds now ends.

One run is unexplained: checkout at 25,000/s on 8104bed sold 14,221/s, with 59 rounds a batch. That looks like overload,
with each batch split into five prefixes, and the host's load was 103. The same run on b1f9208 sold 23,518/s in 10.5
rounds, and before these changes 23,434/s in 16.2.

## How we know that it is right

`bin/baton simulate schedule` passed 100,000 seeds at 3371be6, and never found a mismatch in the scheduler.
`PlantedBugsTest` shows that it can. The horizon and the scouts came later: they passed 7,000 seeds at 8c3c702 and 2,000
more at b1f9208, with counters showing that both ran.

## What is still slow

- `tpcc` took about 100 rounds under any policy. [A later page](34-a-cheaper-batch.md) halves that, and changes much else here.
- Prefixes of under 256 transactions teach the chooser nothing, so light traffic keeps whichever policy it has.
