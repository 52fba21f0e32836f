# The third check before 0.4.0

It follows layers and buckets, commits by majority as the default, the repair of failovers, keyed placement, the store's filters and blind writes, and the host's pipeline. A model that wrote none of them made it.
[Page 460](../460-checking-migrations-and-the-upgrade.md) describes the recording check. [The first](check-before-0.4.0.md) and [the second](check-second-before-0.4.0.md) are listed apart.

**No reply, export or restore was wrong, and nothing acknowledged was lost.** Limits of time were broken, and one test is wrong. Both are below.

## Method

Every run is listed. Each had a new seed, the caches of `baton aot` and eight cores, which other clusters or the test suite shared. So no time here is a figure.
The load is that of the 32 cores at a run's start and end. The earlier release is 5fcdb458, and the product was frozen at 0026f5a3.

[The patch](check-0.4.0/recording-check.patch) has these additions, which nobody else has read. No limit, fault or rate of an older plan has changed. [The list of promises](check-0.4.0/PROMISES-0.4.0.md) now ends at P445.

| addition | does |
| --- | --- |
| the plan `spools` | Kills two leaders while each log node in turn stays down. Then, three times, it freezes a log node, takes all workers with their disks, and gives each log node in turn an old or empty disk |
| the plan `failovers` | Kills one or two workers under full load, 14 times, around a deploy |
| `--bucket` | Keeps bases in SeaweedFS, and freezes that during storms |
| `layers/layers.py` | **The older plans keep an hour's feed, so layers never replace their deltas.** This keeps none. It overwrites and deletes keys while workers return on old and empty disks, and backups fall behind. Replies, retries, exports and five restores must equal the serial run |
| `layers/StoreFuzz.java` | Compares a store whose index has spilled with a map, through blocks, deletions, scans, erasures and restarts |

All plans but `upgrade-runs` had `--streamed`. *Forced* stands for a `minBytesBetweenBases` of 30,000 or 300,000, `layerMillis=1000` and `minPipelinedBytes=1`.

## Runs

| commit | plan | seed | load | request IDs | held | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 8ed9a255 | default | 66001 | 133, 230 | 137,415 | 65 | **broken:** P8, P13, P50, P61, P62, P66 and P68. It stopped before its last faults and its restore |
| 8ed9a255 | storm, forced | 66002 | 133, 191 | 26,591 | 59 | nothing broken |
| 0b0a3226 | spools | 66005 | 263 | | | stopped by us as it began, for the load |
| 0b0a3226 | `upgrade-runs` | 66004 | 183, 124 | 400,939 | 18 | **failed:** P116, twice |
| 0b0a3226 | spools | 66006 | 104, 122 | 16,127 | 81 | nothing broken |
| 3d86d9d1 | failovers, bucket, forced | 66007 | 131, 120 | 77,557 | 88 | nothing broken. A list that no promise times got no answer |
| 3d86d9d1 | rolling | 66003 | 122, 110 | 53,858 | 85 | nothing broken |
| 0026f5a3 | default | 66021 | 17, 54 | 339,033 | 85 | nothing broken |
| 0026f5a3 | `upgrade-runs` | 66020 | 17, 49 | 518,830 | 18 | **failed:** P116, five times |
| 0026f5a3 | storm | 66022 | 54, 51 | 75,417 | 61 | nothing broken |
| 0026f5a3 | mayhem, bucket, forced | 66024 | 49, 89 | 61,435 | 93 | nothing broken |
| 0026f5a3 | rolling | 66023 | 51, 64 | 80,446 | 85 | nothing broken |
| 0026f5a3 | overload | 66025 | 89, 23 | 1,742,012 | 53 | **broken:** P13, once |
| 0026f5a3 | spools | 66026 | 64, 103 | 26,382 | 81 | nothing broken |
| 0026f5a3 | cold | 66027 | 23, 14 | 54,432 | 78 | nothing broken |
| 0026f5a3 | failovers | 66028 | 103, 16 | 131,481 | 89 | nothing broken |
| 0026f5a3 | overload | 66030 | 13, 60 | | | nothing broken |
| a86ffafd | overload | 66031 | 13, 60 | | | nothing broken. It served 12% more IDs than 66030 |

By their workers' counters, the plans at 0026f5a3 met 17 replays from a cut, 9,000 positions of kept work, and 470 adopted manifests.

| commit | `layers.py` | seed | load | replies | layers, bases | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 8ed9a255 | bucket | 66010 | 127, 153 | | | could not judge: the script misread an export |
| 77bd81c0 | bucket | 66011 | 159, 104 | 13,500 | 54, 3 | nothing broken. An export failed across a new base, which data.md now says |
| 3d86d9d1 | no bucket | 66013 | 107, 105 | 27,525 | 7, 3 | nothing broken |
| 3d86d9d1 | from 5fcdb458, then a bucket | 66012 | 120, 55 | 69,700 | 86, 8 | nothing broken, with backups that the earlier release began. Workers restarted beside a frozen bucket, and a purge mended one whose files were all deleted |

The store agreed with the map in seeds 1 to 5 at 77bd81c0, and 6 to 17 at 3d86d9d1.

### The breaks

- **66001 was starved,** partly by us: four clusters shared its cores, where 190 threads waited. Its generation changed because a slow worker rested, one silence took 61 s of the 60 allowed, and two workers had not rejoined after two minutes.
- **P13 in 66025.** With 28,800 calls at once on cold workers, a chain waited 35 s, where 30 are allowed. They served under 600 a second for the first 15 s. The second check saw 12 s.
  To tell the load from a change, 66030 and 66031 ran side by side once the test suite had ended. In their first four stretches of 5 s, the frozen commit served 373, 2,566, 3,319 and 9,139 a second, and a86ffafd 190, 1,447, 4,594 and 10,799. So we blame the load, on one pair of runs.
- **P116 is the test's fault,** and [has since been mended](check-0.4.0.md#the-tests-that-changed-since-e30bc0bd). It demands that a run's route waits its full 2 s. But runs.md says that a worker which is leaving answers after about 1 s, as 0.3.1 did too. All seven answers came after 1.2 to 1.6 s, and within 5 s of a worker's SIGTERM. The judge should excuse those, and no others.

### What else was found

- **Lists, exports and backups read a bucket one part at a time,** with a request for each. That may be why a list of 66007 failed twelve tries of 20 s, over about 50 layers. bases.md now says that they are slow.
- We read the code of each change above, and found no fault. That was the second independent reading of the spools' rule 10. It covered the leader's own tail, single syncs, cuts, kept work, resent messages and the bucket's marks too.

**Not run:** the other plans, the controls, the simulators, TLS with spools, `trust-disk`, and stores larger than memory. Nothing here judges `--processes`, signed-in users, providers, histories, SQL or consumers.
No plan's clients are known to be quick enough to give a host a backlog, so kills during its long turns are untested.

## The tests that changed since a86ffafd

| test | change | judgement |
| --- | --- | --- |
| `SchedulerPlantedBugsTest` | The bugs in layers may take 1,000 seeds, and not 400 | **Looser, for no need.** By their author the latest is found at seed 92. The campaign was twenty minutes old, and no older one has more seeds |
| `scheduler-bugs.txt` | New bugs in layers, spools, cuts and kept work. Some moved with their code | Stricter. None went without an equal |
| `FaultSimulation` | `minPipelinedBytes` is 800, and not 100. Every seed has `commitByMajority` | As strict. The product no longer multiplies that setting by eight, and the same seeds have spools. No deadline changed |
| `ReplayAudit`, `BaseAudit`, `SchedulerHistory` | Each recovery is compared with a full replay, and each layer is audited | Stricter |
| `SpoolSimulation`, `SpoolJudge` | Disks are replaced in turn, and a log node ends down for good. A restarted node's old answer no longer makes a commit | Stricter, since it also demands that no answer comes before its commit. A restart takes 500 ms only in the seeds that take turns |
| `SpoolsOnKafkaTest` | A replaced node need no longer await a worker, and a spool holds its peer's record after a blackout | That rule is gone. The new tests demand that the record survives, which is stricter |
| `BucketBasesTest` | It backs up again until a run has copied a new layer | The test was wrong, since a base may rightly come between its two backups. As strict. Accepted |
| `HashDiskTest` | It settles blind writes before it compares the sizes | As strict for contents. Between merges the sizes are no longer exact, by design |
| `QuietWatchTest`, `KubernetesFilesTest`, `OptInUpgradeTest` | They follow rules that changed on purpose | Accepted. None is a fault test |
| `PlacementTest`, `test_partitions.py` | A known issue now asserts the right result, and keys come from the log's partitioner | As strict |
| `HostDriverTest`, `CommitByMajorityTest`, `SpoolsTest` and the rest | New cases, new signatures, and the new default | As strict |
