# The time stayed behind clocks that were right

**Found by** an independent test of the fixes for clocks, `stalls-2` and `stalls-3`. [The fix for fleet-1](fleet-1-one-hosts-clock-sets-the-time.md) caused it.

**How it showed.** A minute after every clock of a quiet cluster with one worker was put forward by 4 s, its time was still 4 s behind, and gained 0.2 s with each call.
In the simulator, a lone worker that could not read the log's clocks also stayed an hour behind after its own had been set back for a moment.

**Cause.** The time gains only as it is read, and nothing read it on an idle leader without children or timers. The lone worker lowered its last known time to its own clock, and had no second vote to raise it again.

**Fix.** A serving leader reads a confirmed time at every tick. A lone clock that is behind is used, but not remembered.

**Tests.** In `ClockTest`, `aLoneWorkerFollowsASmallCorrectionWhileItIsIdle` and `soMayThatOfALoneWorkerWhichCannotReadTheLogs`.

**Cost.** Two readings of the clock in each of the leader's ticks. No format changes.

**What cannot be seen.** A new cluster whose log nodes are an hour behind its workers starts an hour behind (`stalls-3`), where 0.3.0 believed the workers. It reads just the same clocks as one whose workers are an hour ahead, so no rule is right in both.
It takes the earlier, since that ends as soon as the clocks are mended, while a time that is ahead can never be taken back.
