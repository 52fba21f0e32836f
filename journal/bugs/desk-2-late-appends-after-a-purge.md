# A worker that was cut off wrote erased data back

**Found by** an independent test of the operator's procedures, `desk-2`.

**How it showed.** A worker lost its links to the log under load. Entities were erased, a purge began, and the links came back. The purge succeeded, and the log nodes kept erased keys and values.

**Cause.** The purge waited for every write of the present generation. An append that had failed long before still arrived, in the new files. It belongs to no manifest, so only its bytes matter.

**Fix.** A worker's status says for how long its failed appends may still arrive (`LateAppends`). If one began before the purge and may have arrived during it, the command waits that out, and purges again. To wait two minutes in every purge would be simpler, but most take 20 s.

A worker that was restarted during the cut had forgotten its appends, which its host still sent. So a producer's connections now have `SO_LINGER` at zero (`AbortiveClose`), and the kernel drops what they hold when they close or the process ends.
To wait two minutes after each start would have missed a worker that never returns. What a TCP proxy before the log has taken from such a worker can still arrive.

**Tests.** `PurgeCommandTest.itPurgesAgainIfAnEarlierAppendMayHaveArrivedMeanwhile`, `LateAppendsTest`, `AbandonedAppendsTest`, and `test_a_purge_outlasts_the_late_appends_of_a_restarted_worker`, which was an expected failure.

**Cost.** A purge that begins within seconds of a failed append takes twice as long.
