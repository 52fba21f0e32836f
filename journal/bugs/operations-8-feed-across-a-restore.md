# operations-8: the feed went on across a restore

**How it showed.** `baton feed` was held up while its cluster was restored and passed the old mark again. It then went on, and its lines added up to a state that never existed.

**Cause.** A mark is only a position, and a restore uses positions again.

**Fix.** A restore skips positions. Nobody knows how far the abandoned run has got, so new ones begin at the time of the restore in microseconds, which no cluster has reached.
The skipped range is in the log's `Timeline`, and a mark within it gets a 409. Marks up to the restored position are still right, and work. The jump comes with the first new batch, so until then exports and backups show the restored position.
The counter `positions_replayed` at first took the skipped range for work, and now leaves it out.
The console drew its throughput from the position, and so had one huge sample. It now uses the counter `requests_ordered`, which has no skipped positions (`WitnessTest`).

A log that is put back cannot know to skip. So each mark has a name, which is a hash of the cluster's ID and of the generation that gave out that position, and a log that lacks it gives a 409.
`baton feed` sends its last mark's name when it reconnects, `baton export` prints one, and a list's cursor carries one.

**What is left.** After copies are put back, a bare mark of the lost history and the same number of the new one are the same request to the same log, so no server can refuse only the first.
To skip positions at every cold start would tell them apart, but each restart would then make a gap of billions, and every later position would depend on one machine's clock.

The scheduler also skips positions, for an overdue request that reads its own. So at first a restored cluster could outrun the clock, and a second restore from an older backup then began among its positions.
The backup cannot know how far that run got, and positions must stay below 2^53, so a faster clock has little room. Instead the leader holds a manifest back until its clock has passed the batch's last position.
It waits at most a microsecond for each position of that batch, so a restore whose clock was far ahead costs no outage, and the positions never gain on the time.
The order of two restores still rests on their clocks, and a cluster that is left running after the second could reach its positions, if it has averaged about a million a second.

**Test.** `OneHistoryTest`, `RestoredPositionsTest`, and `BackupHistoryTest` for wrong clocks and for names.

**Cost.** Positions have 16 digits after a restore, and its first batch waits for a snapshot before the second opens. A restored cluster uses or skips at most a million positions a second, on average since its restore.
