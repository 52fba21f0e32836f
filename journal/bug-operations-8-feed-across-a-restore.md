# operations-8: the feed went on across a restore

**How it showed.** `baton feed` was held up while its cluster was restored and passed the old mark again. It then went on, and its lines added up to a state that never existed.

**Cause.** A mark is only a position, and a restore uses positions again.

**Fix.** A restore skips positions. Nobody knows how far the abandoned run has got, so new ones begin at the time of the restore in microseconds, which no cluster reaches at under a million a second.
The skipped range is in the log's `Timeline`, and a mark within it gets a 409. Marks up to the restored position are still right, and work. The jump comes with the first new batch, so until then exports and backups show the restored position.
The counter `positions_replayed` at first took the skipped range for work, and now leaves it out.
The console drew its throughput from the position, and so had one huge sample. It now uses the counter `requests_ordered`, which has no skipped positions (`WitnessTest`).

A log that is put back cannot know to skip. So each mark has a name, which is a hash of the cluster's ID and of the generation that gave out that position, and a log that lacks it gives a 409.
`baton feed` sends its last mark's name when it reconnects, `baton export` prints one, and a list's cursor carries one.

**What is left.** After copies are put back, a bare mark of the lost history and the same number of the new one are the same request to the same log, so no server can refuse only the first.
To skip positions at every cold start would tell them apart, but each restart would then make a gap of billions, and every later position would depend on one machine's clock.

The scheduler also skips positions, for an overdue request that reads its own. If a restored cluster's positions grow by over a million a second on average, they outrun the clock, and a second restore from an older backup
begins among them. Named marks still get their 409. This was found by reading, and `BackupHistoryTest.knownIssue...` shows the arithmetic. No fix was tried: the backup cannot know how far the run got,
and positions must stay below 2^53, so a faster clock has little room. The skips themselves would have to be paced.

**Test.** `OneHistoryTest`, and `BackupHistoryTest` for wrong clocks and for names.

**Cost.** Positions have 16 digits after a restore, and its first batch waits for a snapshot before the second opens.
