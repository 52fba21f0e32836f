# The second check before 0.4.0

It follows streamed batches, the rule for floods, digests from the undo log, rehearsals, rests, the two forms of migration and spools. A model that wrote none of them made it.
[Page 460](../460-checking-migrations-and-the-upgrade.md) describes the recording check, and [the first check's runs](check-before-0.4.0.md) are listed apart.

## Method

Every run is listed, in the order of their starts. Each had a new seed and the caches of `baton aot`. The first three had four cores, and the others eight, mostly beside the whole test suite, so no time here is a figure.
The load is that of the 32 cores at a run's start and end. The earlier release is 5fcdb458.

[The patch](check-0.4.0/recording-check.patch) has three additions, which nobody else has read. No limit, fault or rate of an older plan has changed.

- `--streamed` has half of the batches ask for lines, and send `Baton-Waited` with their retries. A line counts as acknowledged from its arrival, even if the response then breaks. We swapped two lines' replies in one record and changed a third's result, and the judge found both.
- `--set` gives every worker a setting. *Spools* below stands for `--set commitByMajority=true`, which is off by default.
- The plan `rehearsing` is new, since **no older plan lets a worker rehearse:** their heaps have 1 GB at most. Its workers have 2.5 GB and a trickle of calls, and meet a sudden load, a deploy and eight random faults.

All runs but the first and `upgrade-runs` had `--streamed`.

## Runs

| commit | plan | seed | load | request IDs | held | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| cf36bd24 | rolling | 65001 | 77, 76 | 87,925 | 84 | nothing broken |
| cf36bd24 | rehearsing, spools | 65002 | 66, 83 | 19,392 | 54 | nothing broken. All three workers were rehearsing when we looked |
| cf36bd24 | storm, spools | 65003 | 83, 125 | 29,122 | 60 | nothing broken |
| 61a31da4 | `upgrade-runs` | 65010 | 29, 57 | 433,726 | 19 | nothing broken: forward, back and forward with 39 faults, the raise, and the migrations |
| 61a31da4 | default | 65011 | 29, 50 | 487,184 | 85 | nothing broken |
| 61a31da4 | storm | 65012 | 50, 57 | 86,953 | 61 | nothing broken |
| 61a31da4 | overload | 65015 | 57, 32 | 4,033,153 | 54 | nothing broken. The longest wait to run was 12 s (P13), and the generation never changed (P68) |
| 61a31da4 | default, spools | 65013 | 57, 78 | 465,527 | 61 | **broken:** P45, P46, P61 and P8. It stopped early, so 743 replies were not replayed, and its later faults and its restore were not run |
| 61a31da4 | storm, spools | 65014 | 78, 25 | 67,827 | 60 | nothing broken |
| 61a31da4 | rolling | 65016 | 32, 18 | 89,659 | 85 | nothing broken |

No reply in any record was wrong or lost. The other plans, the controls and the simulators were not run.

### The breaks of 65013

- **With spools, no leader could take over while one log node was down** (P45, P46, P61). Two workers and a log node were cut off, and nothing was answered for 52 s, until the cut healed.
  `KafkaSpool` asked for the metadata of the whole topic, and took the absent node's partition, which has no leader, for an error of its own. So it could not connect to the two healthy spools. We first blamed a changed epoch. 288aa7d8 is meant to mend that, and its repeat had not ended when this was written.
- **A storm emptied two log disks at once** (P8). The log then waited for `baton trust-disk`, and said so, as [recovery.md](../../docs/recovery.md#when-two-log-disks-are-lost) describes. The check counts that wait as a break, and it is not the spools' doing.

## Migrations

We wrote 89 edits from deploys.md and runs.md, deployed each in the testkit, and compared the stored objects with values worked out by hand. They cover both forms, shared and inherited parts, hashed and sorted keys, and moves of runs.

| commit | silently wrong | which |
| --- | --- | --- |
| cf36bd24 | 13 of the first 85 | A migration used a sorted collection whose order the deploy changed. `merge`, `put`, `putAll`, `add`, `addAll`, `poll`, `sorted()` and `Objects.equals` missed keys or kept the old order. In a migration of runs, `get` did too |
| d32888f3 | 1 of those, and 4 new ones | The same, if the migration then emptied or refilled the collection, since its order was judged only afterwards |
| 210262c3 | none | All of those are refused. So is a plain copy of such a collection, which now takes two deploys |

The smallest case had a `TreeMap<K, Integer> old` of `{S=1, M=2, L=3}`, and a deploy that reversed the enum. After `old.merge(K.S, 10, Integer::sum)` and a copy, S was 10 and not 11.

Two things are open:

- **A new field whose initialiser is not simple starts from zero,** and any assignment in the method satisfies the review. With `int b = a * 2;` and a stored `a` of 5, the migration `b += 1` gives 1. An assignment under a false condition leaves 0. The table in deploys.md says so, but a reader of the class expects 11.
- A migration that swaps two fields was refused, for keeping "the keys in other places", although the class has none. `--drop Class.keyPlacement` deploys it rightly.

## The tests that changed since 6fff2279

| test | change | judgement |
| --- | --- | --- |
| `FaultSimulation` | The 45 s to recover count from the end of a wait for a missing member | The test was wrong, since a member that stays away is a lasting fault. **The first replacement was too loose:** any such notice bought 30 s. `ColdStartWait` now excuses only a real wait for an absent member. Accepted |
| `AdmissionQueueTest`, `SheddingTest` | Deleted with the old rule for floods, for `OverloadTest` | **Two deleted rows failed under the new rule:** a flood of single calls shut out every batch without `Baton-Waited`. 7f74e03b mends that, and all six rows are back. The pause before a refusal is gone, and its tests with it. Accepted |
| `OverloadTest` | For a slow application, the wait late in a flood went from 150 to 1,100 ms, and the time to drain from 0.4 to 1.5 s. The idle burst went from 80,000 to 9,000, and the retrying clients from 15,000 to 12,000 | **Looser.** The test was an hour old, and its rule changed on purpose, as running.md states. Accepted |
| `BusyClusterTest` | 15 s to dismiss became 15 and 10 s to rest | **Looser for no reason,** since it takes 6 s. It is 15 s again. The drill's tests went with the drill |
| `EvictionTest`, `ReplayTest`, `StarvedHostTest` | A slow worker rests, with the same limits | As strict, but **no test was left of a dismissed worker's return.** `RestTest` has that now, and it found a bug, which 9b5cbd37 mends |
| `FaultCampaignTest` | Further hundreds of eager seeds run until two crashes have met a heavy request | As strict. The first hundred stay, and every seed must pass |
| `TopicOnKafkaTest` | The upgrade's last step is tried again while the log is unavailable | As strict. `PurgeSchedule` does the same, and the count of records is still asserted |
| `scheduler-bugs.txt` | One bug went with its code, 15 are new, and some moved to other files | As strict. No campaign has more seeds than before |
| The migrations' tests | They use the two forms, and tests of the deleted inference are gone | As strict. Five known issues now assert the right result. Copying a collection whose order changes is now expected to be refused |
| `WriteDigestTest` | It runs for both digests, and the stated limit is shown by a shifted list | Stricter |
| The tests of access | Reads need the secret | Stricter |
| `PacketPriceTest` | Its numbers follow the new price | It pins a formula, and no limit |
| `bin/run_tests.py` | Half of the lanes wait for idle cores | No test's deadline changes, since its time counts from its start. Tests meet less accidental starvation |
