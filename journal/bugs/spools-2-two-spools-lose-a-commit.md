# spools-2, spools-4: the cluster went on without commits that two spools had lost

**Found by** an independent test of the log, `spools-2` and `spools-4`.

**How it showed.** With the workers on empty disks, the cluster served without 25 to 150 acknowledged requests. It took one empty log disk and one bit in a long-trimmed record of another's spool, or two empty disks among five nodes.

**Cause.** A takeover that had read both spools of a pair took one of them to be sound. The log nodes left spools out of every check that makes the log wait. A damaged spool was also cut off at its first bad byte, with all the sound records behind it.

**Fix.** [Each spool says what it may have lost](../600-a-spool-says-what-it-may-have-lost.md), and no worker leads while both of a pair say so. `SpoolRepair` keeps every sound record.

**Test.** `SpoolsTest.noWorkerLeadsWithoutAnOperatorIfTwoSpoolsHaveLostTheirRecords`, `SpoolRepairTest`, and three cases of `SpoolsOnKafkaTest`. One of those had asserted that the records behind damage are dropped, and now requires that they are kept.

**Cost.** A wait for `baton trust-disk` after two bad disks, even if nothing was in fact lost.
