# spools-6: a takeover never ended on a slow link

**Found by** an independent test of the log, `spools-6`.

**How it showed.** After a power loss, a worker that read the log at 6 Mbit/s answered nothing for 90 s, while up to 63 MB crossed the link.

**Cause.** A fetch of 1 MB from a spool had two seconds, and each failure threw away all that had been read.

**Fix.** The two seconds count silence. A takeover's next read goes on from where the last one failed (`SpoolReader`).

**Test.** `SlowLinkTest.aReadOfASpoolTakesAsLongAsItsBytesKeepComing`.

**Cost.** None. A reader still gets all untrimmed records of a spool that has restarted, which is up to 6.5 s of input.
