# A scheduler in which no step waits for every worker

**To repeat it:** `bin/baton simulate schedule --seeds 20000` (also with `--storm`, `--races`, `--reads`, `--pending`, `--runs`, `--callbacks` and `--steady`),
`bin/baton simulate faults --seeds 2000`, `AsyncPlantedBugsTest`, and `bin/baton actors` for each thread's cost.
[The architecture](../ARCHITECTURE.md#one-checkout-from-the-socket-to-the-reply) walks a checkout through it. **It [sold nearly twice what rounds did](141-both-schedulers-on-one-host.md) on one host, has met [the fault scenarios](233-the-fault-scenarios-on-the-async-scheduler.md), and is now [the only scheduler](230-deleting-rounds.md).**
This page records its first version. Before 2a87d7fc it had to be chosen, by `--scheduler async` or `--set asyncScheduler=true`, and both are gone.

## The problem

A batch of the round scheduler takes seven or more rounds, each waits for the slowest worker, and one batch runs at a time. 16 four-core machines sold 180,000 to 193,000 a second, and 128 at most 248,000.
Two prototypes without rounds sold 519,000 to 791,000 on those 16, but had no log, disk, snapshots or recovery. An abstract model of their protocol, with crashes, gave 45 rules. This page is about building the real thing from those.

On one process with four busy cores, we measured the better prototype at 137,000 checkouts a second: 17.9 µs each, 4.5 of them on the host's thread. The other made 62,000, at 27.7 µs.

## The choices

Except where there are figures, we built only the option that we chose.

| question | options | choice, and why |
| --- | --- | --- |
| Where does a traveller's write wait? | It carries the new value to its origin, as in the model. Or it stays at the owner | It stays, in a private decoded copy. An entity cannot be encoded while its transaction runs, since parked frames point into it and pins are settled only at the end. Undoing is dropping the copy, so fibers need no special rule |
| When is a shard's undo log cleared? | Never is there a moment with no traveller under way | `ExecutorPool` moves new stays to another executor now and then. `steps` needed no change |
| How does a scout find keys? | By hopping on among stand-ins, or by whole trials at its origin | It hops until the first busy object, and then makes trials. The prototype measured 188,000 against 182,000, and trials fetch in parallel |
| What runs heavy requests? | Rehearsals with reservations, as in rounds | A second host with the full limits. It needed no new protocol. The price is that a long run holds its objects even if it only reads them |
| What makes every request end? | The model only observes that they do: a later stamp can strike an overdue request for ever | A position reserved ahead of all others, with the time held. Pausing the sequencer instead would deadlock, since batches that wait for positions hold luggage that cannot be recalled |
| What is an age? | A time, or a count | The settled position at admission, times the number of shards, plus the shard. It needs no clock, and is also the request's name and return address |
| When may an owner forget stamps? | The model never does | Once they are below the settled position. No request that can still count is below that |
| Who holds an answer? | The host, or the origin | The origin, which hears of each manifest anyway. That saves a leg |
| Snapshots | Drain first, or epochs | Epochs at once. Draining needed the saves and the marks too, and epochs added about 40 lines |
| A hint that is out of date | The host pulls the object back, or the owner redirects | The host passes the request to the object's owner, luggage and all. So hints can last a second |

## The model's rules

`async-bugs.txt` has 45 edits of the engine's sources, each of which removes one rule. `AsyncPlantedBugsTest` compiles each, and the campaign must fail. The actors have over 50 assertions besides.

- **Not in this code,** and judged by `simulate faults`: fencing, the floors of position and time, the names of logged batches, appending before reporting, replay's order, and a snapshot's wait for the settled position.
- **True by construction,** with nothing to edit: an origin has no spare positions, a batch waits for no earlier batch of its actor, and a request keeps its age.
- **Needless,** since objects change hosts only through their owners: tickets, saving before passing, and both rules for late saves.
- **Added:** five rules for reservations, and three for budgets and undo.

## What passed

Once reading ahead and keeping were in: 1,500 seeds each of the races, reads, pending work, runs, callbacks and storms, 400 of the mixed scenarios, and 650 of whole clusters under faults. Before that, 3,300 under faults.
Each counter but that of imposed aborts has met a crash before a snapshot held it, which `AsyncCampaignTest` requires. Three real workers passed `bench`'s audit through a kill of the leader, at only 1,500 a second.

## What failed, and our wrong guesses

1. **"Luggage always has earlier stamps",** since it is taken before its batch is sealed. That holds in the model, and was an assertion. Storm seed 300 broke it: a request at a reserved position had written the object. Now luggage is checked like the rest.
   That was the only fault that the campaigns found. A second reading found that one key which is read all the time kept an owner from forgetting any later one.
2. **Overdue requests caused a collapse.** A queue at a hot event misses each new section together, so all of it was struck until it was overdue. Each then had a batch of its own and barred the rest: one sale a round trip. A real worker sold 135 a second
   of 30,000 offered. A request is now not struck towards that while an older one waits for the same key.
3. **Reading ahead gained almost nothing at first.** It fetched two periods ahead, and the sweep gave back what had been idle for one.
4. **A stand-in that throws makes a writer look like a reader.** The host then fetched a copy, and was struck again. It now asks to write the classes that it mostly writes.
5. **Three planted bugs went unnoticed at first.** A batch listed without its sources showed only if a crash came in time, so the simulator now checks each batch's sources against what a replay reads. No finite traffic can starve a request,
   so a storm keeps sending for as long as one waits. And our first request that should have needed a reservation guessed its keys from stand-ins.

All on one event, on four cores of a host with a load of 80 to 140, so only the ratios mean anything. Each row is one run, or the last two of three.

| with | real worker, sold a second | `actors`: misses a request | µs on the host's thread |
| --- | --- | --- | --- |
| nothing | 135 | | |
| reading ahead | 3,689 | | |
| no strike behind another | 4,214 | 5.2 to 6.0 | 66 to 82 |
| guesses kept, and written classes fetched to write | | 0 to 0.5 | 5 to 12 |

`Keeping` follows the prototype, where it gave five times the rate on `exchange`. Its gain here has not been measured.

## On a whole host it collapses

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 260000 --in-flight 100000 --seconds 10 --warmup 15 --worker-flag=--set=asyncScheduler=true
```

On a quiet host of 32 EPYC cores, in turn with 85fa863e, and overloaded on purpose:

| | sold a second | CPU a sale | the log's part |
| --- | --- | --- | --- |
| 85fa863e | 179,697; 159,144; 171,448 | 90, 95 and 90 µs | 8 to 9 µs |
| async, at e6ca0998 | **nothing for all ten seconds, and then no audit within 125 s**; 13,770; 12,576 | 667 and 686 µs | 93 and 95 µs |

The two runs that ended passed their audits. We have not looked for the cause. So it falls on a quiet machine too. Nothing bounds what is admitted by time, and nothing places hot groups:
start with those. The log used as much CPU in all as under rounds, for a thirteenth of the sales, which suggests many tiny manifests.

## What is left

The lists below are as we first wrote them. Later pages have taken up most items:

| | since | still open |
| --- | --- | --- |
| real workers | [the fault scenarios](233-the-fault-scenarios-on-the-async-scheduler.md), [stricter tests](229-as-strict-as-under-rounds.md), [the deletion of rounds](230-deleting-rounds.md) | [long waits on a cold cluster](266-wide-requests-and-cold-starts.md) |
| hot objects and mixes | [the collapse](244-why-hot-events-collapsed.md), [placement](247-groups-that-seldom-meet.md), [chains](262-chains.md), [long reads](264-remote-reads.md) | [the mixes on which rounds won](230-deleting-rounds.md#what-it-costs) |
| cost | [shards](250-a-shard-in-the-cache.md), [hosts](251-luggage-stays-packed.md) | both aims below; several shards in a worker |
| growth | [full manifests](257-full-manifests.md), [128 and 1,000 simulated workers](259-async-in-large-clusters.md) | real clusters of those sizes |
| failures | [shorter pauses](267-the-stages-of-a-pause.md) | A failure still ends the generation, and new standbys fill slowly |

The aim is 2.5 µs on the hot thread and 25 in all. On a quiet host of 32 cores, ten workers at 05e53d18 sold 311,000 and 331,000 a second, at 72 and 69 µs a sale with the log. The busiest engine thread and the hot thread were each about 85% busy.

**On real workers.** [The suite and the faults](179-the-suite-on-the-async-scheduler.md) say what has passed. This was left, and [items 1 and 3 have since been done](233-the-fault-scenarios-on-the-async-scheduler.md):

1. Run the fault scenarios that have not met it, such as `town`, `outages`, `log-trouble` and `hostile`. The scenario `replay`, `breakdown.py`, `phases.py` and three panels of the dashboard still read counters that only rounds have.
2. Run 100,000 seeds of each simulator, and the whole long suite again with it as the default. `FaultCampaignTest`'s list of its rare paths has never been checked.
3. Its leader writes no `Delay` lines for a slow run or commit. The straggler detector watches only the engine's thread, and not a host's.
4. Identical reads are not merged into one run, as they are under rounds.
5. The manual still describes rounds, as where a request that needs a larger worker gets a 503.
6. A second reader found tests that were looser than under rounds. [They are now as strict](229-as-strict-as-under-rounds.md), and identical reads are merged.
   - Five `@RoundsOnly` tests hold promises that need a counterpart: the clock between long requests, the memory of heavy results, queued heavy work at a generation's end, reads of a hot object, and the spread of chains' replies.
   - `HostileBatchesTest.bytesAtOnce` counts transactions, and passes at zero. `SchedulerTest` lacks its bounds on memory and attempts. `LargeEntitiesTest.heavyCount` counts strikes.
   - `ReplayMemoryTest` does not show that a batch was split. `FaultCampaignTest` requires no crash to meet a rare path. `SimulatedReplay.cut` does not require that nothing is pending.

**To win, and become the default.**

1. **A collapse when a hot event opens.** One run in six at 79cd7d5b sold 9,000 a second, with 44 misses in 100 requests. [Convoys have changed since](186-placement.md), on a guess at the cause. Repeat the opening many times.
2. **Mixes that lose to rounds.** One short run each at d47e80ee on eight workers gave, in thousands a second against 0.2.1: `onsale-long` 97 and 117, `festival` 58 and 88, `hot-buyers` 60 and 104, `tariff` 55 and 99, `shop` 47 and 54, and `raffle` 62 and 67, with a longest wait of 2.4 s.
   It drew on `rates`, and won on `exchange`, `social`, `clearing` and `maps`. No profile but the checkout has been compared. Much is lost in the first seconds, while groups find their hosts.
3. **Long chains** of cold keys cost two round trips a link at a host, and run again from the start at each. `provenance` and `raffle-long` are very slow. A slow host could resume the continuation instead.
4. **Threads.** A worker has one shard, on the engine's thread, which also does the network and admission, and takes 24 µs a sale.
   Several shards need an overlay, a `PendingIndex` and a crash marker each, and one `Ready.Cut` for all of them.
5. **A long request** holds its objects, and [its position too](185-memory-at-hosts.md#long-requests) if it reads the time. A workflow that is always heavy should go straight to a slow host.
6. **Shared reads** depend on the undo log's view of a write, which counts a temporary array. Compare the encodings before upgrading a copy.
7. Then measure every mix against rounds, make it the default, and [delete rounds](120-the-schedulers-interface.md). `BatchSettings.asyncScheduler` goes with them.

**To grow.**

1. The hot thread takes 3.7 µs a checkout in `actors`, and 6 to 12 on dense mixes, which all gather on it. It encodes its own saves, and most of what it gives back.
2. Replay runs [side by side](180-replay-side-by-side.md), but its hottest lane takes too long.
3. Each actor sends a mark to each shard, and the sequencer sends each manifest to each actor. Beyond some dozens of workers, add marks and seals up by row, and pass commits down the tree.
4. A failure still ends the generation and voids all loans, and a frozen leader stops everybody.
