# recovery-8: a store that had lost its bounds took an old file for a new one

**How it showed.** With the file `bounds` deleted, the store opened as empty. Some compactions and a restart later it read an old value.

**Cause.** Without `bounds` the store began again at file 0, and left the later files where they were. When it reached one, the old records there passed their checksums.

**Fix.** A store whose files do not form one chain from its start counts as damaged, so it is emptied and rebuilt from the log (`Segments.requireOneChain`).

**Test.** `HashDiskTest.aFileFromBeforeTheBoundsWereLostIsNeverReadAgain`.
