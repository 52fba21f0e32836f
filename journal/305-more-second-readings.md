# More second readings of changed tests

There is no command for this page. As [before](275-second-readings-of-changed-tests.md), a model that wrote none of these changes read each, and ran none of the JUnit tests or scenarios.

| change | does its reason hold? | is it as strict? |
| --- | --- | --- |
| [Watchers](274-checking-the-async-scheduler.md#watchers) in the independent check | Yes | **No,** although their judge only adds. They were always on, so no cluster was ever idle. That hid timers, the last export, the backup and the purge with no traffic, and undid the quiet before each cut of `minority`. A run whose watchers recorded nothing would also have passed. They are now [a further run](304-checking-the-release.md#what-changed-in-the-check) |
| `JarLoaderTest` names a heap | Yes. The bound now follows the heap, by design | Yes for the bound: the same jars meet the same 32 MB, and a larger heap is tried too. But the test now gives the divisor itself. Nothing tests the product's own two, a quarter to load and a sixteenth to deploy, or that a deploy asks |
| `TutorialTest` skips the compiler's line of progress | Yes. A timer prints it | Yes. It drops only whole lines of that form, and the rest must match as before. The test never meant to bound the time |
| The scenario `restarts` runs `baton init` | Yes. It could not begin | Yes. It does so only on a new log, and the command's time comes out of the old limit |
| The scenario `replay` gives the first run in elapsed time | Yes. Its counter went with rounds | Yes, since no verdict reads that figure. It now includes idle time, which flatters the replay beside it |
| The scenarios' clusters lose `busyPollFactor` | Yes. The setting is gone | Yes |
| The simulator [compares an earlier form by its bytes](290-an-entity-that-is-changed-back.md) | Yes | Yes for every value, and stricter than the comparison of JSON. It allows one thing that the first form did not: unchanged bytes of an earlier version, which encode to exactly the replay's |
| `EscapedOrdersTest` deploys the harmless edit with the flag | Yes | Stricter. The harmful edit is refused as before, and again after the flag was used. The answers are compared for present and absent keys |
| `BusyClusterTest` counts bytes from owners too, and loses their frames in one case | Yes. Standbys now fill from owners, so an outage of the log no longer delays them | Yes. The sum stands still only if both counters do, and the other case keeps its assertions. It shows the wait for a standby only where that falls back to the log |
| The simulator audits disks only once no standby says that it lags | Yes. Seed 2091 was audited during a fill | Yes. The time allowed is the same, so a standby that never catches up still fails, and one that wrongly says it has is audited |
| `FaultCampaignTest` drops the seeds 3940 and 26,730 | Yes. They had come to mean other runs | Yes. `MembershipStateTest` and `StandbysTest` each have a test named for one of those bugs |
| Two tests count the crashes that met each path over further, aimed seeds | Yes. Both had failed for want of such a crash, and for no violation | Yes. The old seeds must still pass, and each path needs two or three crashes where it needed one. Nothing now shows that unaimed seeds reach those paths |
