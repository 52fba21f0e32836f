# limits-3: a bucket that was down filled the workers' disks

**Found by** an independent test of the limits, `limits-3`.

**How it showed.** With 200 MB of state, disks of 1,200 MB were full 45 s after the bucket began to answer 503.

**Cause.** Compaction stayed behind every open scan, and a base kept its scan open while it repeated an upload. A slow base or fill did the same.

**Fix.** A scan follows the records that compaction moves (`UnvisitedRecords`), so nothing waits for it. To give the scan up after a failure would have helped only with a bucket that fails fast, and a base beside a flaky one might never have ended.

**Test.** `HashDiskTest.scansThatWaitHoldNoSpaceAndStillVisitEachUnchangedKeyOnce`. It replaces the test that compaction waits for a scan, which asserted the bug.

**Cost.** A scan that waits keeps at most one range of addresses for each write that compacts.
