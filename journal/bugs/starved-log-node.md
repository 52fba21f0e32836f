# A starved log node set every reply's wait

**Found by** runs on 16 machines ([page 510](../510-where-the-time-goes-on-sixteen-machines.md)), and `baton bench --fault noise:log`.

**How it showed.** Beside a log node that was stopped for a third of the time, each second's p99 stayed near 200 ms. Spools had hidden that.

**Cause.** An append waits for every replica in sync, and a node stood aside only for a slow write. Its probe seldom met a pause.

**Fix.** The time that the process has lost in each of the last three seconds counts as a write's does ([page 681](../681-the-commit-without-spools.md)).

**Test.** `StarvedNodeTest`. It replaces the known issue in `SlowDiskPolicyTest`.

**Cost.** While that node stands aside, commits are on two disks.
