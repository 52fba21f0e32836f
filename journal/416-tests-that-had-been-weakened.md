# 416. Tests that had been weakened, or could fail by chance

**The problem.** A review of 0.3.0 listed fourteen doubts about its tests, N83 to N96. Each was checked against the present code.

| doubt | verdict |
| --- | --- |
| N83. No storm destroys every copy of a record | Still so. That the cluster then refuses to serve is tested case by case, in `WitnessTest`, and not under a storm |
| N84. The model of log disks leaves out forks | `DiskCheckTest` walks with forks too. That walk still replaces a disk only once commits are noted, and a fork that no disk shows is a known issue |
| N85. Nine tests assert a loss or a wait | Mended. Six are expected failures again, and three assert the promise, since their bugs are fixed |
| N86. No commit had every plan, or 100,000 seeds | Open. It takes the last check of a release, and no change to a test |
| N87. Some promises have no judge on real processes | Open, as `benchmarks/faults/promises.md` lists. The scenario `upgrade` is new |
| N88. The simulator has no log node and no heap | So by design. Tests on real processes cover those |
| N89. `--indexes` raises the budget and restarts all workers | Kept. It does so only in a seed whose worker has counted an oversized request, where it could still hide another hang |
| N90. The oracle was changed twice | It compares bytes. A third change is narrowed below |
| N91. Tests went with the rounds | Open for the counts of strikes, which measure speed. Nothing notices if a mix needs more |
| N92. No campaign catches a convoy that waits for ever | Open. Only `ConvoysTest` does |
| N93. Some scenarios have no verdict | Open, like N86 |
| N94. Nothing tests the product's bounds on a jar | `JarLoaderTest` now pins both. The flag in `EscapedOrdersTest` stays |
| N95. `faults check` accepts an early 410, and ignores order and scale | The first is untrue, as `CheckerTest` shows. The second stays, since a history may have passed through any JSON library. The check also threw on an application with an index and timers, which is fixed |
| N96. Tests are skipped for want of programs | CI installs SeaweedFS and a recent Node.js, and fails on a skip unless it had no way to install that very program. `EvictionTest` still has one seed |

## Failures by chance

| test | cause | change |
| --- | --- | --- |
| `FaultCampaignTest` | In `bin/baton simulate faults --seeds 2000`, one required path was met once and three were met three times. So about half of all changes to a message would fail it | The same 2,000 seeds run. While a path is unmet, up to 10,000 more do, and all must keep the promises. A path that only becomes rarer now goes unnoticed |
| `LateChargesTest` | Each part of a result allocated two iterators, until the optimising compiler removed them: 5.4 MB against 2.5 MB. `-XX:TieredStopAtLevel=1` failed it every time | The product allocates none. The test is unchanged |
| `OutdatedCodeTest` | A call that must succeed had 3 s | It has the usual time. The refused one has 15 s |
| `Http2Test`, `HttpConnectionTest` | A prompt request had to arrive within 300 ms | The server's limit is 2 s |
| `TwoNodesTest` | A sleep stood for a receipt | It waits for the receipt too |

The expected failure of `SlowLoansTest` that passed for the wrong reason now asserts its promise. Its successors have their controls outside the failure.
Most others wrap one assertion on a value that is already computed. A few in the compiler's tests assert the very outcome of their bug.

## A second reading of later changes

| change | verdict |
| --- | --- |
| `DiskAudit` and `ReplayAudit` ignored internal calls | Too weak: two different calls passed for equal. A copy must now be equal, or lack the call after some disk has scanned that key. 2,000 seeds pass |
| A wait for a run may get `deleted` | Weaker: it once required the result. That is an expected failure again, `callers-11` |
| Four tests set `coldStartMillis` to 0 | Too broad. Only a worker on an empty disk, or one that is no member, has it now. `LeadersLimitTest` waits it out |
| `GapRecoveryTest` emptied the disks | Weaker. They keep their stores, and lose only the notes of the staged batches |
| `ClusterFixture.serveFor` excuses a retry that was just sent | Weaker: that then had seconds. It has 200 ms |
| `AdminClientTest` accepted any text with "done" | Exact again |
| `RecordIdentityTest` gave each entity other records | Needed, since equal ones now need consent. That case has a test of its own. The other changes are stricter |
| `LongRequestsTest` allows a third read now and then | Sound. The first limit stays as an expected failure, and the walks keep theirs over 100 seeds |
