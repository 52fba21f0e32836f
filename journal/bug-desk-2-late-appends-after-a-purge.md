# A worker that was cut off wrote erased data back

**Found by** an independent test of the operator's procedures, `desk-2`.

**How it showed.** A worker lost its links to the log under load. Entities were erased, a purge began, and the links came back. The purge succeeded, and the log nodes kept erased keys and values.

**Cause.** The purge waited for every write of the present generation. An append that had failed long before still arrived, in the new files. It belongs to no manifest, so only its bytes matter.

**Fix.** A worker's status says for how long its failed appends may still arrive (`LateAppends`). If one began before the purge and may have arrived during it, the command waits that out, and purges again. To wait two minutes in every purge would be simpler, but most take 20 s.

A worker that was restarted during the cut has forgotten its appends, which its host may still send. That is a known issue.

**Tests.** `PurgeCommandTest.itPurgesAgainIfAnEarlierAppendMayHaveArrivedMeanwhile` and `LateAppendsTest`.

**Cost.** A purge that begins within seconds of a failed append takes twice as long.
