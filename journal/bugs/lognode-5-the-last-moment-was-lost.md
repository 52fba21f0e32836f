# The last moment before a blackout was lost unnoticed

Independent tests of the log found it: `lognode-5`, and `check-1` of the recording check.

**How it showed.** All nodes lost power, and the log's disks came back a moment old. Every worker had kept its disk, and the cluster served without up to 107 acknowledged requests.

**Cause.** A worker's disk knew only its last snapshot.

**Fix.** [No reply leaves before its worker's disk has a synced note of the manifest](../350-workers-witness-every-reply.md). A worker refuses a log that lacks its note, and objects as for a lost snapshot. The same mistake was in two more places:

- A member that took over from a dead leader compared the log only with its snapshot. It now compares it with the last manifest that it heard of.
- A worker with a full disk emptied its store before it had read the log. It now waits for the log, and keeps the store if that lacks any of it.

**Test.** In `WitnessTest`, those from `itSeesTheLossOfRequestsSinceItsLastSnapshot` to `noReplyLeavesBeforeItsDiskHasTheNote`. Also `SyncedNoteTest` and `CacheFolderTest`.
`GapRecoveryTest` forges a log without a request that it had acknowledged, so it now empties the workers' disks too.

**Cost.** One sync before each reply. A worker whose disk stalls gives its own clients a 503 after 5 s, where it used to answer until it was replaced. If all disks stall, nobody is answered.

**Format.** A file `acknowledged` in the store. 0.3.0 ignores it, and an old note is still true, so it does not wait for the cluster version.

**What is left.** Effects, lists and the feed wait for no note. A store that is damaged is still emptied before the log is read, though its stamp and note are kept.
