# Second readings of changed tests

A fault test may be replaced only if it is wrong, and by one as strict. A model that wrote none of these changes read each. It ran none of the JUnit tests.

| change | does its reason hold? | is it as strict? |
| --- | --- | --- |
| [A storm spares a log disk](223-a-storm-that-took-every-copy.md) that has the last copy | Yes. The record shows answers up to 142,799 on two disks that were then put back. The guarantees of 0.2.1 already exclude that | Yes for tolerated faults, though it also spares a disk whose old copy has the record. See below |
| [Two bounds in `SchedulerTest`](229-as-strict-as-under-rounds.md) | Yes | **Not at first.** One allowed 27 strikes where 11 were needed, left out four kinds, and bounded no time. The other passed with almost no reply on the network. Both were mended, and read again |
| `FeedAndBackupTest` allows a void position | Yes, since the contract allows gaps | Yes. It requires the serial state at the mark, with the call after the crash |
| `StateSearchTest` has snapshots 3 s apart in one case | Yes, since the switch must have something to read | Yes. Only a reader that ran before and after the switch can object |
| `SeatMapTest` allows one line in the browser's log | Yes. It is the client's look-up of the horizon | Yes. Any second line fails. The log is not read after the worker's freeze |
| `EscapedOrdersTest` moves one case to a test of its own | The test was right, and [the product changed](226-orders-that-are-passed-on.md#a-comparator-that-only-looked-stored) | **Weaker, on purpose.** The harmful edit is still refused. The test has since been made to show that the harmless one passes with the flag and keeps every answer, and that the flag covers one deploy only |
| The campaign `--indexes` raises a budget that a request exceeds | Yes. The manual gives a 503 below 1 MB | Yes in other seeds. In such a seed it restarts every worker, which would also end an unrelated hang, and nothing bounds how many seeds that is |
| `ClockTest` reads the time of a fresh batch | Yes | Stricter: 1 s, where it was 3 |
| `FaultCampaignTest` requires a split replay of 2,000 added seeds with indexes | Yes. Five of eight other blocks of seeds never met one | Yes. No seed or limit changed, though two such blocks met it only 7 and 9 times |
| [The tests that went with rounds](230-deleting-rounds.md#its-tests) | Yes | No numbered promise lost its only test. See below |

**No plan now destroys every copy of a record.** P10 says that the cluster may then refuse to serve, but may not go on without the data. In `storm` 9981 that held because two workers stayed up, and a snapshot fell within the lost 0.6 s.
The guarantees admit that only workers can notice such a loss.

**With rounds went the random test of replaying their logs.** Only two small logs of one worker were left. The simulator's audit now replays a quarter of its logs in the old form, and the long mixed campaign has its 2,000 seeds again.
`LongRequestsTest` lost the tests that were expected to fail for two known issues, abandoned long reads and long chains under overload, although both are still listed. Nothing checks the mixes' counts of strikes.
`FaultCampaignTest` keeps the seeds 3940 and 26,730 for two old bugs, but those numbers now mean other runs.
