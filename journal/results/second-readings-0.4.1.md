# Second readings of changed tests

A model that had written none of them read the changes to tests after 0fc1b51e, and what [the first reading](first-fixes-0.4.1.md#tests-that-changed) had left. Nobody else has read the replacements.

| test | what had changed | verdict | now |
| --- | --- | --- | --- |
| `SlowLoansTest` | A setting was pinned, and the draw that failed became a known issue | **Looser.** It hid a collapse | [The system is fixed](../710-disputed-cohorts.md). Each seed has 30 s, where the mean had 60 |
| `SettledCutTest.anOwnerServesNoLane…` | Its bursts came over 4 s, and not 5 | **Looser.** It passed with its bug put back | Calls come at equal gaps over 5 s. See below |
| `RollingUpgradeTest` | Its 10 s for a call went by a clock that stops on a crowded host | **Looser** | Undone, to the byte, and that clock is deleted |
| `SyncTest.aUniqueValueMayChangeHands` | It got a foreign key, and ended with `--replace` | **Looser.** No test had an ordinary sync swap two unique values, which is its name | It does again, with the added constraints. The foreign key has its own test |
| `SyncTest`, the others | A wait for a run's end before a refund, and more assertions about a widened column | As strict, and stricter | |
| `FeedAndBackupTest` | The message names another way past a replay that differs, and both ways are tried | As strict. The new way was judged only by one status | It also compares the whole state with the serial run's |
| `MigratedIdentitiesTest` | A constant with its own value for an added field is refused, where it was accepted. Five cases are new | Stricter. It follows [a deliberate change](../bugs/rollout-1-gaps-in-the-rules-for-migrations.md), and tries both outcomes | It also reads the constant after the deploy |
| `ClientValuesTest` | Swapped values of a read-only map had to differ, and are now an expected failure | **Looser, and so is the product.** It is the stated [cost of a fix](../bugs/echo-1-true-retries-got-409.md), and a known issue | Unchanged, since only a fix to the client can make it hold |
| `HashDiskTest` | The only test that cancelled a scan was replaced | A gap | A cancelled scan must end, while another visits each key once, and the files must shrink |
| `LessonsTest` | Nothing | It rested on its seed | The hot tills are used for two seconds, and not one. It has the same bounds, and five seeds |

## The draws

Each seed of `SettledCutTest` has two runs, with and without inline batches. The bug is that `ReplayRole.receiveAsMember` does not wait for the start.

| calls | runs that fail without the bug | runs that fail with it |
| --- | --- | --- |
| bursts over 5 s | 5 of 20 | not run |
| bursts over 4 s | 4 of 20 | 9 of 40, and neither of the test's own seed |
| **equal gaps over 5 s** | **0 of 120** | **38 of 40** |

`LessonsTest` wants over 45 predicted requests, and under 160 loans. It broke a bound in 5 of 30 seeds, probably where an owner had just halved its counts, so that few tills counted as hot.
Now all 30 have 60 predicted, and 124 to 137 loans. Without the origins' lessons none is predicted, and without the owners' there are 174 to 180 loans, in three seeds each.
