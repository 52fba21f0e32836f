# What only clocks can order

Three known issues rest on clocks. In each, two histories leave the same bytes on every disk and the same readings on every clock, and need different answers.

| issue | one history | the other | test |
| --- | --- | --- | --- |
| Timers wake early | Every node stops for a minute, and the clocks are put an hour ahead | Every node stops for an hour and a minute | `ClockTest.knownIssueClocksThatAreAllAheadAtAColdStartMoveTheTime` |
| The time lags | The log nodes' clocks are an hour behind at a cold start | The workers' are an hour ahead, and the outage was that much shorter | `ClockTest.knownIssueSlowClocksOnTheLogNodesHoldTheTimeBackAfterAnOutage` |
| Two requests get one position | A backup is restored for the first time | It is restored again, to another log, by a clock that was set back to that moment | `BackupHistoryTest.knownIssueTwoRestoresOfOneBackupOnWrongClocksSharePositions` |

While any worker keeps running, its monotonic clock tells the first two apart, and [the time gains only a tenth](350-three-votes-for-the-time.md).

| option | why it was not built |
| --- | --- |
| After a cold start, gain only slowly too, until an operator agrees | Every real outage would leave the time wrong, which is far more common |
| Note each restore in its backup | A backup may be a copy, or read-only. A restore would also become a second writer beside `backup --follow` |
| Begin a restore at a random position | Positions must rise from one restore to the next, and stay below 2^53, so a few restores would use them up |

A mark of the feed has a name that no clock decides, so a reader that sends it [is refused](bugs/operations-8-feed-across-a-restore.md) in the other history.
