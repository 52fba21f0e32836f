# log-19: `baton dev` took a damaged last record for a torn one

**How it showed.** One bit flipped in the last record of the log, and the next start dropped that acknowledged request.

**Cause.** Only a later record showed that a bad one had once been whole.

**Fix.** After each sync, `FileLog` writes a seal behind the record, which the next record overwrites. A bad record with a seal behind it is damage, and the start is refused.
The seal has a sync of its own before the append returns. At first it had none, so damage went unseen if the power also failed.

**Test.** `FileLogTest.damageToAnyByteOfASyncedRecordStopsTheStartAndChangesNothing`, and `soIsItsSeal`.

**Cost.** One write of 12 bytes and a second sync for each append, under `baton dev` only.

## Damage that takes the seal too

A blanked last sector, a file cut short or a missing last file still passed for a torn append. So each append now also notes the log's end in a file of its own, `0-end` (`EndNote`), and a log that ends before
that is refused. The note is not synced, so after a loss of power it may be behind, and then only the seal guards the last records. A copy of the folder that is made while `baton dev` runs may have a note
that is ahead, and the refusal says how to go on.

A record that was damaged while `baton dev` ran was given to feeds unchecked. The index now holds each record's checksum, and such a read fails with the file's name.

`FileLogTest.soDoesAnEndThatIsCutOffOrBlankedWithItsSeal` and `aRecordThatIsDamagedWhileTheLogIsOpenIsNotGivenOut`.
