# A large cluster stopped itself about once a minute

**Found by** five runs of the main job on 128 machines.

**How it showed.** With no fault, workers were dismissed for round trips of 10 to 19 ms, and came back 20 s later. Both stopped all sales, and those stops set the p99.

**Cause.** The thresholds were made for small clusters, where a change is brief. Nothing compared the waiting that a change saves with what it costs.

**Fix.** [A change must pay](../581-a-change-must-pay.md), and a return to a busy grid waits for the next one.

**Tests.** `SlowInAGridTest`.

**Cost.** Among over 24 workers, one that adds 20 ms to a request stays for 100 s, and one that adds over 50 ms about 3 s longer than before. A busy cluster may run with up to an eighth fewer workers.
