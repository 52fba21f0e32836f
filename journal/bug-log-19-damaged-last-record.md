# log-19: `baton dev` took a damaged last record for a torn one

**How it showed.** One bit flipped in the last record of the log, and the next start dropped that acknowledged request.

**Cause.** Only a later record showed that a bad one had once been whole.

**Fix.** After each sync, `FileLog` writes a seal behind the record, which the next record overwrites. A bad record with a seal behind it is damage, and the start is refused.
The seal has a sync of its own before the append returns. At first it had none, so damage went unseen if the power also failed.

**Test.** `FileLogTest.damageToAnyByteOfASyncedRecordStopsTheStartAndChangesNothing`, and `soIsItsSeal`.

**Cost.** One write of 12 bytes and a second sync for each append, under `baton dev` only.
