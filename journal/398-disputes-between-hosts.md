# Disputes between hosts, and a floor under the window

**This fix is not in the product.** With it, `baton simulate faults --races --eager --seed 119` left 79 questions unanswered. The cause is not known, so df901eca and 41363129 were undone.

```sh
mvn -pl verification/conformance -am test -Dtest=SlowLoansTest
```

## The problem

The recording check sends 28,800 calls at once to cold workers, and [they waited 37 to 68 s](bug-overload-long-waits.md) where 30 are allowed.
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
- **Of the posts that have waited two seconds, the shortest begins every other batch** (`AdmissionQueue`). [An earlier form](bug-K51-batches-shrink-for-nothing.md) favoured new posts too, and in every batch, so that a stream of them starved the rest.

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

The new timing made one seed of `LongRequestsTest` exceed [its thin margin](bug-long-chains-split-between-hosts.md): 12,294 calls overtook five walks, where 12,000 are allowed.
A request now also counts as a straggling chain if other holders have delayed a quarter of its pins. The worst of those 100 seeds then had 8,011.
Counting any delay, or eight of them, did as well there, but cost a chain of 1,000 links 38 runs without effect.

## Cost

After a long call or a frozen worker has held objects for a second, their queues gather on one host, until `Parting` spreads them again. A request that has pins costs an entry in a set.
Under overload with slow round trips, single calls take up to about a second. No format changes, and a host of 0.3.0 takes such a request like any that has moved often.
