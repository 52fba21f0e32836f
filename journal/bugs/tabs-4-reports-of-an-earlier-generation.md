# Reports of an earlier generation passed for complete

**Found by** an independent test of the console's fixes, `tabs-4`.

**How it showed.** For about a second after a failover, the status showed 195 of 300 unanswered effects, and said that it had all reports.

**Cause.** A report counted for 5 s, although partitions had moved meanwhile.

**Fix.** A report names its generation, and the status is complete only if all name the present one.

The first form of this fix broke the status itself, whose JSON writer takes no `Optional`. The script then saw no wrong count, since it saw none, and we took that for a pass. `baton status` showed it in other work.

**Tests.** `test_a_complete_status_counts_every_effect_after_a_failover`, which was an expected failure. It depends on timing, so CI does not run it.

**Cost.** One more optional field in a report, which 0.3.0 skips.
