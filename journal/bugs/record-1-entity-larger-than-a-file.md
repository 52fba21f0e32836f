# record-1: an entity within its limit stopped every worker for good

**Found by** a tester of the core under recorded load, `record-1`.

**How it showed.** With `valueBytes` at 48 MB, six calls each added six million Cyrillic letters to one entity. All committed. Then every worker ended with
`a record of 72000092 bytes is too large for a file`, and again at each start.

**Cause.** The limit counts a byte for each character, and the stored form may take two. A file of a worker's store holds 64 MB, and took no larger record. By then the entity was in the log.

**Fix.** A record that fits no file gets a longer file to itself (`Segments`). That takes as many addresses as any other file, so the index, scans and compaction are unchanged.
The largest record is now 256 MB, over four times the highest `valueBytes`. We know of no value that is stored at over twice its count. A cluster that 0.3.0 left in this state starts again.

Counting two bytes for such a character would have changed which calls abort, and left that cluster stopped. So would a lower range for the setting.

**Test.** `LargeRecordsTest`: three new cases, for restarts and compaction, for each size near a file's, and for a torn write. All failed before.

**Cost.** Two more syncs for each such record. 0.3.0 takes a store that holds one for damaged, and restores it from the log.

**Left open.** An entity whose *encoder* fails [still stops its worker](compiler-9-state-that-cannot-be-encoded.md). None is known.
