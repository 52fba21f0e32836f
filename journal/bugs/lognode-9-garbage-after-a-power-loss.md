# Garbage at the end of two copies stopped the log

An independent test of the log found it: `lognode-9`.

**How it showed.** A blackout left 700 random bytes after the last record of a stream on two disks. Nothing was served until an operator deleted `baton-cuts`, though nothing was missing.

**Cause.** Such an end looks like an acknowledged record that is damaged on both disks. Only sectors of zeros counted as an unfinished append.

**Fix.** One bad batch at the end of any number of copies is given up, if all three copies are there and each reaches the damaged nodes' notes of what was committed (`ReplicaCheck`).
Those notes are a quarter of a second old. If the batch was acknowledged in that time, [the workers refuse the log](../350-workers-witness-every-reply.md).

To judge the bytes instead would not do, since a real torn append may have a sound header.

**Test.** `ReplicaCheckTest.garbageThatAPowerLossLeaves...` and `twoBadEndsStopTheStreamIfMoreIsAmiss`.

**Cost.** If that last batch was acknowledged, is damaged on both disks that had it, and every worker's disk is lost too, the loss now goes unnoticed. No format changes; a node of 0.3.0 still waits.

**What is left.** Beside a third copy that lags or is lost, two bad ends still need an operator.
