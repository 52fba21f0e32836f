# K43: a full log node ended with a `ClassCastException`

**How it showed.** [An independent check](../46-independent-check-last.md) saw it once. It comes in about a third of the starts on a disk that has 4 to 160 kB left.

**Cause.** Kafka's indexes are sparse files that it maps into memory, so a full disk shows as an `InternalError` at the first touch of a page. `LogManager.loadLogs` casts that to `Exception`.
A running follower only logs it as an unexpected error.

**Fix.** A node does not start with under 4 MB of room, and stops when 1 MB is left (`DiskSpace`). If Kafka meets the full disk first, and halts, the node's last line is still the sentence that says what to do.

**Test.** `FullDiskTest`, where the system lets it mount a small disk.

**Cost.** The last megabyte of a disk, and the room that a file system keeps for root, are never used.
