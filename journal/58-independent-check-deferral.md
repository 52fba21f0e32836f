# An independent check of the deferring scheduler

**To repeat it:** There is no command for the check as a whole. `bin/baton faults run` and `bin/baton mix` check the same five promises.

The scheduler, the store, the stored form and deploys had all changed since [the last check](46-independent-check-last.md). This
checker wrote none of Baton. It took the promises from the contract, the README and the documents, and wrote its main
application knowing only the scheduler's outline. The runs with random numbers and odd keys came from reading its code.

**Result: no wrong, lost, repeated or stale answer** in 43 runs at `0af3968`, with 10,363,092 requests, 885,497 repeated answers
and 379 faults, of which 335 struck under load. There was [one stall with no fault](#findings), and one test that already failed. No run
was repeated to make it pass. Four more were stopped in their first seconds, because their ports were wrongly chosen.

## The promises, and how each was checked

An outside checker that shares no code with Baton starts a cluster with `bin/baton cluster up`, records every attempt and reply, and
then runs the uncompiled classes in position order. It resends 2% of the IDs to other workers, and ends by reading the state back.

| promise | check | held |
| --- | --- | --- |
| 1. Nothing acknowledged is lost, when workers or one log node lose their disks, or all nodes stop at once | the state is read back, and 1,500 old IDs are asked again | yes |
| 2. Results equal a serial run; an abort undoes all, and a caught exception nothing | the uncompiled classes give every reply | yes |
| 3. An ID takes effect once, and any worker gives its first reply | all replies to one ID are identical | yes |
| 4. A request sent after another's reply has the greater position | send and receive times against positions | yes |
| 5. A failure delays or refuses, and never half-applies | as for 2, and every request ends with a 200 or 422 | yes |
| Positions are unique, and `Request.time()` never goes back | along the positions | yes |
| Another call under a used ID gets 409, even while the first is deferred | rivals, below: one 200 and two 409s for each ID | yes |
| A 400 does not use up its ID | rivals: 1,205 IDs were first sent with unfit arguments | yes |
| A look-up never misses an answered ID, and gives its reply | rivals, and the old IDs | yes |
| `Request.random()` is the same in a rehearsal, a run and a replay | rivals: 1,579 requests returned their draws, and stored them under a drawn key | yes |
| A deploy switches between batches, and an added field has its initial value in stored objects | 8 deploys under load and faults, each adding a field on which replies depend | yes |

**Not checked:** cuts of the network, real loss of power (a killed process keeps its unsynced writes), full or damaged disks, moved
clocks, joins and leaves, TLS and tokens, the limits, deploys that rename or drop fields, more than five workers, and speed.

## The runs

Each is `run WORKLOAD --workers W --count N --seed S --rate R --faults F`. The faults `all` are a kill, a pause, an empty disk and an
old disk, each for a worker and for a log node, and killing every node at once. `workers` leaves out the four on log nodes. Some loads ended
before every fault had struck, so each of the first nine workloads also has a run in which all did. The 32-core host was shared, with a load average of 80 to 155.

| workload | workers | count | seed | rate | faults | struck under load | requests checked |
| --- | --- | --- | --- | --- | --- | --- | --- |
| checkout | 3 | 60,000 | 2 | 667 | all | 7 of 9 | 120,023 |
| checkout | 4 | 60,000 | 86 | 375 | all | 13 of 13 | 119,985 |
| exchange | 5 | 60,000 | 9 | 375 | all | 12 of 12 | 63,415 |
| exchange | 3 | 600,000 | 24 | flat out | all | 3 of 9 | 630,523 |
| exchange | 4 | 1,500,000 | 83 | flat out | workers | 7 of 7 | 1,575,703 |
| festival | 5 | 60,000 | 4 | 667 | all | 7 of 9 | 70,582 |
| festival | 4 | 60,000 | 84 | 375 | all | 15 of 15 | 70,581 |
| hot-buyers | 4 | 60,000 | 6 | 667 | all | 7 of 9 | 92,222 |
| hot-buyers | 3 | 60,000 | 85 | 375 | all | 12 of 12 | 92,222 |
| onsale | 4 | 60,000 | 1 | 667 | all | 6 of 9 | 119,953 |
| onsale | 5 | 80,000 | 71 | 500 | all | 10 of 10 | 159,986 |
| onsale | 4 | 600,000 | 21 | flat out | all | 3 of 9 | 1,199,243 |
| onsale-with-reports | 3 | 60,000 | 8 | 375 | all | 12 of 12 | 61,710 |
| onsale-with-reports | 3 | 1,200,000 | 62 | flat out | workers | 7 of 7 | 1,222,800 |
| raffle | 3 | 40,000 | 5 | 445 | all | 6 of 9 | 42,402 |
| raffle | 4 | 50,000 | 73 | 312 | all | 10 of 10 | 53,002 |
| raffle | 3 | 1,000,000 | 63 | flat out | workers | 6 of 6 | 1,060,002 |
| shop | 3 | 40,000 | 3 | 445 | all | 7 of 9 | 46,342 |
| shop | 4 | 50,000 | 72 | 312 | all | 10 of 10 | 57,421 |
| shop | 3 | 300,000 | 22 | flat out | all | 2 of 9 | 309,383 |
| shop | 4 | 700,000 | 81 | flat out | workers | 9 of 9 | 712,507 |
| social | 4 | 40,000 | 7 | 250 | all | 12 of 12 | 45,959 |
| social | 4 | 300,000 | 23 | flat out | all | 2 of 9 | 315,129 |
| social | 3 | 800,000 | 82 | flat out | workers | 11 of 11 | 832,774 |
| clearing | 3 | 30,000 | 15 | 187 | all | 11 of 11 | 30,080 |
| metering | 3 | 30,000 | 14 | 187 | all | 11 of 11 | 30,606 |
| provenance | 3 | 20,000 | 11 | 125 | all | 11 of 11 | 22,000 |
| raffle-long | 3 | 30,000 | 16 | 187 | all | 11 of 11 | 34,502 |
| railway | 4 | 30,000 | 13 | 187 | all | 11 of 11 | 39,239 |
| signup | 5 | 30,000 | 17 | 187 | all | 11 of 11 | 32,710 |
| tariff | 4 | 30,000 | 12 | 187 | all | 11 of 11 | 37,577 |
| absences | 4 | 100,000 | 33 | flat out | none |  | 101,974 |
| absences; duplicates | 3 | 200,000 | 34 | flat out | all | 7 of 9 | 203,753 |
| absences; rivals | 3 | 40,000 | 41 | 200 | all | 14 of 14 | 40,906 |
| probing | 3 | 60,000 | 51 | flat out | none |  | 62,100 |
| probing, at most 64 | 3 | 60,000 | 51 | flat out | none |  | 62,100 |
| trip | 3 | 40,000 | 31 | flat out | none |  | 40,906 |
| trip, with keys that begin with U+FFFF | 3 | 20,000 | 52 | flat out | none |  | 20,549 |
| trip, without probing | 3 | 40,000 | 31 | flat out | none |  | 40,906 |
| trip, without probing; 8 deploys | 3 | 80,000 | 61 | 500 | all | 11 of 11 | 81,617 |
| trip, without probing; duplicates | 4 | 300,000 | 43 | flat out | workers | 10 of 10 | 305,532 |
| trip, without probing; rivals, with random numbers | 3 | 60,000 | 42 | 400 | workers | 13 of 13 | 61,260 |
| trip; duplicates | 4 | 40,000 | 32 | 445 | all | 7 of 9 | 40,906 |

The workloads up to `tariff` are in `benchmarks/mixes`. The others were written for this check, and are not kept:

- **trip** has four hot objects and 2,000 cold ones, each of which hashes all that is done to it. It takes keys from counters, from hot
  hashes, from `Request.id()` and from `Request.time()`. It races to create keys, reads only absences, creates one key only if another is
  absent, and probes for the first free key. It catches exceptions that follow writes, aborts late, computes for up to 3 million turns
  between a read and a write, and follows chains of up to 200 computed keys. **absences** is its part about keys that may not exist.
- **duplicates** sends half of all IDs to three workers at once.
- **rivals** is a second client with a model of its own. It sent each of 12,264 IDs to three workers at once with three different arguments,
  and looked it up meanwhile and afterwards.

With every node killed, answers resumed after 8 to 22 s, which includes starting them all. No other fault gave a silence of over 3.5 s.

## Findings

**1. A loop that probes for a free key stalls the workers.** With no fault, trip was silent for 4.1 s, and for 1.0 s without this loop.
It reduces to one workflow on four hot objects, as 2.5% of requests, the rest being increments of 2,000 counters:

```java
@Workflow
public long firstFree(int base, int bound) {
  long at = base + ++n % 4;
  for (int i = 0; i < bound && Entity.find(Slot.class, "f" + at).isPresent(); i++) at++;
  new Slot("f" + at);
  return at;
}
```

`base` is the request's number divided by 15, so a real run meets only a few taken keys, and the bound changes no result.

| bound | answers a second | longest silence | `Delay` lines that show the engine in `rehearsal` |
| --- | --- | --- | --- |
| 64 | 9,556 | 0.6 s | 0 |
| a billion | 3,315 | 2.6 s | 15, of up to 1.2 s |

Those lines point to `Fetches.ask`. The likely cause is that a stand-in always exists, so a run ahead goes on until a limit stops it,
and every key that it named is then fetched on the engine's thread. Each figure is from one run on a busy host.

**2. `SchedulerTest.whatDoesNotFitInMemoryWaitsForALaterBatch` fails at `0af3968`,** with no change of ours: nothing is struck for lack of room. Its budget has
since been halved to 50,000 bytes. That is as strict: it still requires such a strike, and checks every answer against the serial run.

## The tests that changed between `6c2e9c7` and `0af3968`

| test | as strict as before? |
| --- | --- |
| `SerialRun` | **No; restored.** It trusted the position of an empty look-up, and ignored that of a 409. With every empty look-up planted at position -1, ten seeds passed; now the first fails. It also requires that a logged call is answered by its batch, and that retries get the same bytes. |
| `BatchSimulator` | **No; restored.** It had lost its bound on rounds, so an endless batch would have hung the test. |
| `PlantedBugsTest` | **No; restored for nine bugs of ten.** It allowed 200 seeds where it had allowed 20. `Huddle.strikeFromFirstOf` is first caught by the 34th, so it keeps 200. |
| `SchedulerTest` | **No; restored.** The spread of replies had lost its conflicts, and the loop over listed keys its neighbours. That loop may now hop before its objects are lent, so it is allowed `mostHops` returns and not zero. Replies in any order are right, since the serial run checks each. |
| `LayerTest`, `DecoderFuzzTest` | **No; restored.** One had half as many look-ups, and the other had lost the message that opens a batch. |
| `Truth`, `Clients`, `Saboteur`, `FaultCampaignTest` | Yes. An ID that is logged twice is now an error, and stopping all workers stays as a fault without `condemn`. |
| `SeededRun` | Yes. A replay on another cluster replaces the second run, with the same comparison of bytes. Reordering puts some requests before their set-up: over 400 seeds, 8.3% abort with `NotFound`, against 4.6% in the scenario's order. |
| `Market` | Yes. Over 40 seeds the JVM logs the failure to store its stream 8,307 times, against 3,668 before. |
| `ScheduleCampaignTest` | Stricter: every counter but one must be reached. |
| `HashDiskTest` | A scan no longer owes keys that are written meanwhile, by design. The simulator's disk leaves them out too. |
| `BehaviourTest`, `UpgradeTest`, `ClusterTest`, `ConnectionTest`, `Library`, the arcade's probes | They follow intended changes: a start never deploys, a drop needs consent, an idle connection makes way, and `synchronized` is allowed. |
| the other changed tests, and `storm.py` | Additions, or new names for the same checks. `storm.py` was read and not run. |
| the deleted tests | Their subjects are gone: RocksDB, `condemn`, errands, hosting by bids and three controllers. `PieceLimit` has no test of its own, and none plants a request that kills its worker. |

## A second reading, up to `14d4654`

Another reader, who also wrote none of Baton, compared the later changes to the tests with `6c2e9c7`. For each pinned seed, it took out the
fix that the seed was kept for, and ran `bin/baton simulate` on that seed. The system passed every check that was restored, at the first try.

| test | as strict as before? |
| --- | --- |
| fault seed 3940 | **No; covered anew.** It passes without its fix in `Standing.admitted`, and no longer reaches that line. The new `StandingTest` needs no seed, and fails without the fix. |
| fault seed 989, schedule seed 592 | Yes. Each still fails without its fix. |
| `Clients` | **No; restored.** It retried any call that was refused as quarantined, in any seed. Now only a planted killer may be refused so. |
| `FaultSimulation` | Yes. No limit grew. A logged quarantine may name only killers, and all other calls must be answered in the same 45 s, before any release. The 900 s for pending work apply only to timers and effects. That phase moves clocks forward, as [the guarantees](../docs/guarantees.md) let time stand still after a jump. |
| `SeededRun` | **No; restored.** It judged a replay's index only if the replay had stored one, so a replay that stored none would have passed. It also dropped a wake or an answer that was handed back. It now submits that again, and requires an answer: 16 times in 600 seeds of `schedule --pending`. |
| `SerialRun` | **No; restored.** It let a gap's ID be logged twice, which no run needs. |
| `PlantedBugsTest` | **One short; restored.** `Ledger.commit` is a ninth bug within 20 seeds, though a coarse one. The work of `forgetOutcomes` is now a condition in that method, and the 12th of the test's seeds fails without it. `WriteBacks.forgetFrom` is first caught by the 34th, so it keeps 200. |
| `HashDiskTest`, `SimulatedDisk` | Looser, and safe, by reading. Only bases and exports scan. An export's store has no writer by then. A base starts once the disk holds its snapshot, so a key that it omits is in a later delta, which counts before the base does. Restores and backups use no base newer than their snapshot's own. |
| the plain run's use of `CacheFields` | **A blind spot.** A field that is wrongly taken for a cache is hidden on both sides of the comparison. The new `CacheFieldsTest` has expectations written by hand, for eight fields. |
| `ConnectionTest`, `FuzzTest`, `BehaviourTest`, `SlotFileTest`, `LayerTest`, `DecoderFuzzTest` | Yes. What they lost has been removed or is no longer promised. |

## A reading of `d531af3`

That commit made the repairs in the last table. A third reader, who did not write it, found it **at least as strict as before in every part.** It changes no limit, timing or seed.

| change | finding |
| --- | --- |
| `Clients` | Stricter. It checks all that it did, and a refusal as quarantined is now an error unless the ID is a killer's. With a planted bug that has each worker refuse its first call so, `simulate faults --seeds 20` fails, and with the earlier judge it passes. |
| `SeededRun`, the index | Stricter. The condition for checking has only grown. With the replay's index dropped, `simulate schedule --pending --seeds 40` fails, and with the earlier judge it passes. |
| `SeededRun`, calls that are handed back | Stricter, by reading. Such a call used to count as answered, and now must end within the same bound on batches. This does add submissions, so a seed that hands one back takes another course from there on. |
| `SerialRun` | Stricter, by reading. An exception to the rule of one effect for each ID is gone. |
| `PlantedBugsTest`, `CacheFieldsTest`, `StandingTest` | Additions only. |
