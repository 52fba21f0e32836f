# Raw output

The figures in the documents come from files here, except those of the checks in pages 26, 28, 37, 58 and 72 of the journal, whose output was not kept. A file's first lines, or its folder's page, give the commit, the
hardware and the command. Runs that failed or were overtaken are kept, since the journal argues from them.

| folder | holds | read it with |
| --- | --- | --- |
| [speed](speed) | 0.3.0 on one host. 0.2.0 and the steps towards it: one host, 12 and 128 machines, 1,000 workers, zones and faults | [performance](../../docs/performance.md), [the journal](../../journal/92-a-quicker-hot-path.md) |
| [fixes-0.3.1.md](fixes-0.3.1.md), [later-fixes-0.3.1.md](later-fixes-0.3.1.md), [rare-bugs-0.3.1.md](rare-bugs-0.3.1.md), [release-0.3.1.md](release-0.3.1.md) | the scripts, independent tests and checks of the fixes of 0.3.1 | [the journal](../bugs/README.md) |
| [check-second-before-0.4.0.md](check-second-before-0.4.0.md) | the second recording check before 0.4.0, a test of migrations, and a reading of the changed tests | [the journal](../460-checking-migrations-and-the-upgrade.md) |
| [check-third-before-0.4.0.md](check-third-before-0.4.0.md) | the third, of layers, spools by default, repair and the store, and a reading of the changed tests | [the journal](../460-checking-migrations-and-the-upgrade.md) |
| [seeds-0.4.0.md](seeds-0.4.0.md) | the simulators' campaigns for 0.4.0, and the cause of each failed seed | [known issues](../../docs/known-issues.md) |
| [check-0.4.0.md](check-0.4.0.md) | the last check of 0.4.0, with every plan, and a reading of the changed tests | [the journal](../460-checking-migrations-and-the-upgrade.md) |
| [release-0.4.0.md](release-0.4.0.md) | what is open in 0.4.0, its checks, each target with its figure, and its formats | [performance](../../docs/performance.md) |
| [release-timings-0.4.0.md](release-timings-0.4.0.md) | every timing of the release on one host, beside 0.3.1, the baseline and PostgreSQL | [the manual](../../docs/performance.md) |
| [one-host-0.4.0.md](one-host-0.4.0.md) | the opening, the steady rate, the peak and noise, as 0.4.0 was made quicker | [the journal](../500-where-the-time-goes-on-one-host.md) |
| [reading-before-0.4.0.md](reading-before-0.4.0.md) | an independent reading of the tests, rules and limits that 0.4.0 changed | [the journal](../437-limits-are-not-bugs.md) |
| [reading-of-spools.md](reading-of-spools.md) | an independent reading that tried to break `commitByMajority` | [the journal](../489-committing-at-a-majority.md) |
| [test-of-client-values.md](test-of-client-values.md) | the independent test of the Java client's values in 0.4.0 | [the journal](../430-one-walker-for-values.md) |
| [check-before-0.4.0.md](check-before-0.4.0.md), [check-0.4.0](check-0.4.0) | each run of the recording check before 0.4.0, its patch, and the new promises | [the journal](../460-checking-migrations-and-the-upgrade.md) |
| [cost-of-0.2.1.txt](cost-of-0.2.1.txt) | the main job, `onsale` and restarts, before and after the fixes of 0.2.1 | [the summary](cost-of-0.2.1.md) |
| [scripts-0.4.0.md](scripts-0.4.0.md) | the verdicts on 0.4.0 of the scripts that first showed the bugs of 0.2.0, 0.3.0 and 0.3.1 | [the journal](../bugs/README.md) |
| [bug-scripts-0.2.1.txt](bug-scripts-0.2.1.txt) | the verdicts on 0.2.1 of the scripts that first showed the bugs of 0.2.0 | [the journal](../../journal/README.md#bugs) |
| [performance-0.2.0.md](performance-0.2.0.md) | the page on performance as it was for 0.2.0, with its targets, commits and comparisons with earlier code | |
| [first-scheduler.md](first-scheduler.md) | the page on performance as it was for the first scheduler | |
| [deferral](deferral) | the present scheduler, when it was new, beside the first: mixes, the main job and faults, on 1 to 128 machines | [performance](../../docs/performance.md), [the journal](../../journal/71-two-schedulers.md) |
| [known-bugs](known-bugs) | large entities, floods of TLS handshakes, and requests that fill heaps | [hostile batches](../../journal/66-hostile-batches.md), [hostile clients](../../journal/53-hostile-http-clients.md), [quarantine](../../journal/67-quarantine.md) |
| [timers-and-data](timers-and-data) | holds under faults and cuts, millions of timers, hostile receivers, erasure and backups | the journal on [timers](../../journal/63-timers-and-effects.md) and [data](../../journal/64-data-that-leaves.md) |
| [storage](storage) | the bytes and CPU of a sale, opening a store, and an hour with expiry | [the journal](../../journal/75-smaller-stores.md) |
| [one-host](one-host) | the main job and the other profiles on one machine, and the comparison with the baseline | [performance](../../docs/performance.md), [the journal](../../journal/27-one-host.md) |
| [fleet](fleet) | `128-workers-*`: the main job, a machine for each worker. `curve-*`: 1, 8, 32 and 128 workers. `packed-*`: 128 and 1,000 workers on 16 hosts. `*.json.gz`: whole reports | [performance](../../docs/performance.md), [the journal](../../journal/23-fleet.md) |
| [failover](failover/README.md) | faults and overload under load | [guarantees](../../docs/guarantees.md) |
| [independent-check](independent-check) | each fault, stall and verdict of the fourth independent check | [the journal](../../journal/46-independent-check-last.md) |
| [independent-check-0.2.0](independent-check-0.2.0) | each fault, silence and verdict of the check of 0.2.0 | [the journal](../../journal/94-independent-check-0.2.0.md) |
| [promise-checks](promise-checks/README.md) | each fault and verdict of the checks of the numbered promises since 0.2.0 | [the promises](../../benchmarks/faults/promises.md) |
| [fault-scenarios](fault-scenarios/README.md) | the fault scenarios that CI does not run, on 0.2.1 | [the fault harness](../../benchmarks/README.md#the-fault-harness) |
| [scheduling](scheduling/README.md) | the rounds and work of each of the first scheduler's policies, counted | [the journal](../../journal/25-scheduling.md) |
| [libraries](libraries/README.md) | applications with libraries against their plain runs, the console in a browser, metrics and spans | [the journal](../../journal/56-libraries.md), [on traces](../../journal/65-seeing-it-run.md) |
| [campaigns](campaigns) | how often each rare thing happened in the long runs of `bin/baton simulate` | [guarantees](../../docs/guarantees.md#the-tests) |
| [status](status) | what `baton status` printed while nodes were killed under load | [the journal](../../journal/90-a-newcomer.md) |
| [frozen-names](frozen-names) | the CPU of a checkout before and after the packages of `steps` were layered | [the journal](../../journal/78-frozen-names.md) |
| [first-fixes-0.4.1.md](first-fixes-0.4.1.md) | the first fixes for 0.4.1, their independent tests, their formats, and [their cost](cost-of-first-fixes-0.4.1.md) | [the changelog](../../CHANGELOG.md) |
| [second-readings-0.4.1.md](second-readings-0.4.1.md) | a reading of nine tests that the first fixes had changed or left weak | [the first fixes](first-fixes-0.4.1.md) |
| [test-of-the-shop.md](test-of-the-shop.md) | a bike hire that was built from the manual, and its test under faults | [the journal](../../journal/541-real-providers.md) |
| [speed-0.4.1.md](speed-0.4.1.md) | the work on speed for 0.4.1, the fixes beside it, and their independent tests | [the journal](../650-where-the-time-goes-on-128-machines.md) |
