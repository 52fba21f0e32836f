# outside-9: a backup that had succeeded blamed a second writer

**Found by** an independent test of what Baton assumes about other systems, `outside-9`.

**How it showed.** The response to the write of `backup.json` was lost. The command failed with `as when two backups write there`, though the backup was whole.

**Cause.** The client sent the write again, and its condition failed on the first try's result.

**Fix.** After any failure of that write the listing is read, and if it is what was sent, the write has succeeded. An upload is likewise judged by [what the bucket lists](outside-13-failed-upload-was-listed.md).

**Test.** `BucketFaultsTest.aWriteWhoseRetryIsRefusedForItsOwnFirstTrySucceeds`.

**Cost.** One read after a failed write.
