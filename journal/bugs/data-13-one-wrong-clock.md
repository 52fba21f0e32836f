# data-13: one wrong clock moved the cluster's time

**How it showed.** One worker of three had a clock that was a year ahead, and was rightly outvoted. The other two were killed and started again. A hold of a month was released at once,
and the time then stood still, so that no timer woke.

**Cause.** Each generation had a new `ClusterClock`. For a moment that worker was the only member, and so believed itself. The log's time never goes back.

**Fix.** A leader that hears no second clock takes no long step forward. It goes on by its monotonic clock from the last time that it knows to be the cluster's:

| it knows | it believes its own clock up to |
| --- | --- |
| what a leader announced while there were other members | 10 s ahead of that |
| only the log's last batch, and `--expect-workers` is above 1 | 10 minutes ahead of that |
| neither | any time, since there is no other clock |

**Test.** `ClockTest.aWorkerThatWasOutvotedDoesNotBelieveItsClockOnceItIsAlone` and `aWorkerThatStartsAloneWaitsForASecondClockBeforeALongStep`.

**Cost.** One clock cannot tell a long outage from its own error. So a worker that starts alone over 10 minutes after the last batch serves with a time that is behind, and wakes timers late,
until a second joins. It says so. An error of under 10 minutes still gets through at such a start.

**The feed's history went by the leader's own clock.** A leader that jumped ahead was outvoted for batches, but had the log trimmed of what `keepFeedSeconds` promised. It also left a checkpoint dated in the future,
so that nothing more was trimmed until that date, and the disks would fill. Checkpoints now go by the cluster's clock, and run on at the monotonic rate if that goes back.
The tests are `ClockTest.aLeaderWhoseClockJumpsDoesNotCutTheFeedsHistoryShort` and `aClockThatWasAheadDoesNotKeepTheLogFromBeingTrimmed`.

That fix had two gaps. A worker kept its lead over the clock for as long as it ran, so when it led again after a purge, it trimmed what others had dated rightly. Each leader now starts from the last checkpoint, as it takes over.
And a new leader forgot the time since the last checkpoint, so leaders that changed more often than checkpoints were made never trimmed. While the checkpoints are dated ahead, the last one now moves along with each snapshot.
The tests are `aWorkerWhoseClockWasAheadDoesNotCutTheHistoryShortWhenItLeadsAgain` and `norDoesItIfLeadersChangeMoreOftenThanCheckpointsAreMade`.

## What cannot be seen

All workers stop. In one history, a worker starts five minutes later with a right clock. In the other it starts at once, with a clock that is five minutes ahead.
Its clock, its disk and the log are the same in both, and it must serve, since one worker is enough for progress. So whatever time it gives is five minutes off in one of the two.
The bound of 10 minutes only chooses which error is made. `ClockTest.knownIssueAWorkerThatStartsAloneBelievesAClockThatIsMinutesAhead` shows it.
