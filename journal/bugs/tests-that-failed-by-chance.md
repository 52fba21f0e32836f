# Tests failed by chance on a crowded host

**Found by** CI and the full runs of the tests, as `K129`. Their output was not kept, so each failure was provoked anew: on one core beside 16 busy loops, or with `bin/stall.py`.

**Cause.** Each test took one try, or a fixed number of tries or seconds, for something that the product only promises in the end. No fault of the product was found.

| test | provoked | cause | now |
| --- | --- | --- | --- |
| `FullDiskTest` | Yes, in the wait where CI had failed | 60 s for starting two JVMs. The wait also could not tell a slow node from a dead one | 300 s, as for every class that starts a JVM. A wait for a node that has ended fails at once, with its output |
| `SlowLogTest` | Yes, by stops of up to 8 s | It had 30 appends in all. Five failovers came, and after each the appends learn anew that the log is slow | It has 30 since the last election. It still fails if `Patience` is never needed |
| `SecureLogTest`, the request through a tap | Yes | One try at a TLS handshake, of which a node waits 1 s for each step. The tap did not pass on that the node had hung up | It asks again, as peers do. No try may be overheard |
| `SecureLogTest`, the wrong password | No | The last failure within 5 s had to name the password, and may be a timeout | It waits for that refusal, and fails if it is admitted |
| `TopicOnKafkaTest` | No; [an election once cut an append short](../512-tests-wait-for-the-cores.md) | The first refused append had to name the replicas. Two reads were tried once. The log's clock had to be read at the first try, and within 5 s | It waits for that refusal, and repeats the reads. The clock must lie between the call's start and end, within 0.1 s |
| `RollingUpgradeTest` | Not on one core; [once before](../555-lanes-ports-and-shards.md) | Its 10 s for a call counted the time without a core | Its 10 s go by `UncrowdedClock`. Every 503 and broken connection still fails it |

`CompatibilityTest` had failed for [a bug that is fixed](old-port.md), and `ConsoleOutageTest` for an idle worker, to which it now sends a call.

**Not done.** The other tagged classes were searched for deadlines, sleeps, single tries and unseeded randomness, but not run under `bin/stall.py`.

**Cost.** A test that hangs takes up to 300 s to say so. On a crowded host, `RollingUpgradeTest` lets a slow handover pass that it would refuse on a quiet one.

An independent reading found five of these replacements looser than they need be, since nothing bounded their tries. They now allow five handshakes, five readings of the clock, ten failovers and 600 appends. `RollingUpgradeTest` also allows only 30 s of real time, so on a crowded host it is still looser than its 10 s were.

`SyncTest` asked for a refund before the sale's run had woken, which a crowded host showed. It now waits for that run's end.

`SettledCutTest.anOwnerServesNoLaneBeforeItHasHeardWhereTheReplayStarts` needs enough calls after the cut for the replay to use lanes. It killed a worker while a fifth of its calls were unsent, and the redrawn seed left 14 in the tail, so no lane was dealt. It now sends all before the death, and asserts the same.
That was a change of its workload. It and the clock of `RollingUpgradeTest` have since been [replaced and undone](../results/second-readings-0.4.1.md).
