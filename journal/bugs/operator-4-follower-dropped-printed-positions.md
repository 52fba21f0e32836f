# operator-4: a follower dropped the positions that it had printed

**Found by** an independent test of the operator's tools, `operator-4`.

**How it showed.** With default settings, a restore refused all but the last of the positions that `baton backup --follow` had printed.

**Cause.** Each run dropped the input of the run before, as covered by the new deltas. Without `keepFeedSeconds` those have no input.

**Fix.** A run's input is dropped only if it is empty, or the next run's begins with it. Otherwise it stays until `SegmentMerger` joins the small segments, which now writes that input between their snapshots. A restore prefers saved input to a snapshot that only holds the same requests. Keeping each file for good would add 43,000 a day to the listing.

**Test.** `BackupFollowerTest.everyReportedPositionCanBeRestoredAlthoughDeltasHaveNoInput`.

**Cost.** The backup keeps the calls between each run's last snapshot and its end, and about twice as many files between merges. That was not measured. No format changes: a segment could always have a part of an interval's input.
