# Disputes between hosts, and a floor under the window

**This fix is not in the product.** It is in df901eca and 41363129, which were undone. The causes of [that](#three-seeds-that-failed) are known, but a second attempt [failed on a fresh seed](#the-seed-that-stopped-the-second-attempt).

```sh
mvn -pl verification/conformance -am test -Dtest=SlowLoansTest
```

## The problem

The recording check sends 28,800 calls at once to cold workers, and [they waited 37 to 68 s](bugs/overload-long-waits.md) where 30 are allowed.
It counts from a call's first sending until it runs. So no refusal helps: the whole backlog must be worked off in that time.

Kept records, the workers' counters and the kernel's times for each thread showed three things.

1. An engine thread had about a sixth of a core, and waited for one the rest of the time. The JIT compilers and the log nodes had most. So a round trip took 100 to 300 ms.
2. A few long chains then filled the least window of 32. Only the assured turns went on, at 28 requests a second for each worker.
3. With a wider window the start was quicker, but the last few hundred chains took 20 s.

The simulator, which is never short of processors, showed the last two with the check's program and slow round trips. We printed each host's requests every two seconds.
Two hosts each had hundreds of them, which pinned or wanted nearly all of the 8,000 objects. Each object went to the older request, so the requests ended one after another, a few round trips each.
Hot objects were then used so seldom that they weighed nothing, and the limit on their moves, which is by the second, never held.

## The rules

- **A request that has waited a second at a host, and lacks an object that another holder has or took, goes to the highest host** (`Disputes`). It pulls its objects there. No two requests of one host take anything from each other.
- **The window has a floor while the quicker requests run within a second** (`AdmissionWindow`). That is 512 at most, and 4,096 for the whole cluster. Beyond a second it falls with the square, since clients give up on single calls.
- **Of the posts that have waited two seconds, the shortest begins every other batch** (`AdmissionQueue`). [An earlier form](bugs/K51-batches-shrink-for-nothing.md) favoured new posts too, and in every batch, so that a stream of them starved the rest.

## Options

These are the longest waits in the simulator, in seconds, with the check's program and mix on five workers.

| | round trip, in ms | each seed |
| --- | --- | --- |
| before | 50 | 7, 9, 16 |
| before | 150 | 73, and twice no answer in 120 |
| the floor alone | 50 | 10, 11, 39 |
| the floor alone | 150 | 27, 80, 116 |
| that, and a request moves only when something wakes it | 100 | 8 to 11 in seven, and 94 |
| **the floor, and a sweep for disputes** | 100 | 9 to 15 in eight |
| **the same** | 200 | 18 to 25 in eight |

In the seed that took 94 s, 400 requests waited for a cohort on a host that had lost their hot object, and each cohort struck only a few of them.
The floor got its square and its condition on the mean after these runs, to keep two older tests of the window.

Three options of the JVM were each tried once on real processes, with the floor alone: a lower priority for the compilers, only two compiler threads, and ten times the second compiler's thresholds.
The backlog took 61, 65 and 62 s, and with the first two nobody was answered for about 10 s. The host's load average was 97 to 138, so that says little. The third began much sooner, and is worth a try on a quiet host.

The new timing made one seed of `LongRequestsTest` exceed [its thin margin](bugs/long-chains-split-between-hosts.md): 12,294 calls overtook five walks, where 12,000 are allowed.
A request now also counts as a straggling chain if other holders have delayed a quarter of its pins. The worst of those 100 seeds then had 8,011.
Counting any delay, or eight of them, did as well there, but cost a chain of 1,000 links 38 runs without effect.

## Three seeds that failed

The rules were undone once, because three seeds failed with them. We guessed at a hang in the scheduler, and there was none.

Seed 119 of `baton simulate faults --races --eager` had only been redrawn onto [an older bug of cold starts](bugs/leave-waited-for-a-joiner-that-had-gone.md).

Seeds 54 and 122 of `SlowLoansTest` took 573 and 382 round trips of cohorts, where 300 are allowed. In both, the hot object and its queue moved to the highest host, and about 460 requests stayed behind in a cohort. That had two causes.

1. **New with these rules.** A sweep marks an open cohort's members, but cannot take them out. With no other request to watch there was no further sweep, so they joined the next cohort. The second attempt called `takeDisputed` whenever a cohort closed.
2. **Older.** Each member lacked the hot object, asked for it, and waited a round trip to be refused. So 44 left in a second, while their dry runs took thousands of cold objects from the other host. Its chains became overdue, and ended at three a second. In the second attempt a cohort asked only once for an object that was busy elsewhere. That is not in the product either: without these rules, 199 fresh seeds took at most 2.3 s.

| | seed 54: longest wait, round trips | seed 122 |
| --- | --- | --- |
| neither mended | 20.8 s, 573 | 11.2 s, 382 |
| the first alone | 3.5 s, 129 | 3.5 s, 129 |
| the second alone, in an early form | 3.8 s, 109 | 3.2 s, 85 |
| both, with that form | 3.8 s, 109 | 3.2 s, 85 |

That form did not wait twice in a row for any object. We narrowed it to refusals that name another host, since an object that was refused for its size may come at the next ask.

## The seed that stopped the second attempt

With all three mended, the long `FaultCampaignTest`, `SlowLoansTest`, `AsyncCampaignTest` and `AsyncPlantedBugsTest` passed. So did 3,000 fresh seeds of `simulate schedule`, and 1,500 of `simulate faults`.
But of 1,000 fresh seeds with `--races --eager`, 710596 had nine questions open 45 s after its last fault. It passes without these rules, which also draws it anew.

It is a crawl, and no deadlock. The highest host had about 500 requests, many of them clients' retries of the same IDs, and ended 14 to 60 a second. Its oldest request kept changing.
Further retries and look-ups of those IDs came to the other hosts, became overdue at their first strike, and insisted on the IDs' records and the one hot counter. Requests on the highest host waited for those records in turn.

We guess that the floor lets so many retries in, where the least window is 32 for each worker. Time ran out before we could test that, or count such seeds with and without the rules.
If so, real clients that retry could cause the same. The next attempt should try the rules without the floor, and a retry that waits at its origin for a copy which is under way.

The rules also cost something in the load of seeds 54 and 122. Four of 60 fresh seeds took over 3 s, where none of those 199 did.

On six shared cores, `--plan cold --seed 70815` ran once with the rules and once without. Both held every promise. One run of each on a busy host is no measurement.

| | requests a second | longest wait of a walk | of a buy |
| --- | --- | --- | --- |
| with | 1,240 | 18.7 s | 21.0 s |
| without | 785 | 22.6 s | 22.2 s |

## Cost

After a long call or a frozen worker has held objects for a second, their queues gather on one host, until `Parting` spreads them again. A request that has pins costs an entry in a set.
Under overload with slow round trips, single calls take up to about a second. No format changes, and a host of 0.3.0 takes such a request like any that has moved often.
