# One disk that disagreed about the log stopped the other two

This is log-9, log-17 and log-18.

**How it showed.** A disk of an earlier log on the same addresses took over the controllers' log, and both healthy nodes crashed (log-9). One wrong bit in a cluster ID
made all three refuse to start (log-17). One in `quorum-state` made two wait for each other (log-18).

**Cause.** The cluster ID was derived from the addresses. And every node believed each peer's files, which have no checksum.

**Fix.** The first node draws the ID of a new log at random. Topic IDs, which always were random, tell the logs of 0.2.0 apart. Two nodes that agree outvote the third (`IdentityCheck`).
If its topics are theirs, its file is damaged, and it starts afresh with its replicas. If not, it stays out, touches nothing and says so, and the others count it as an empty disk.
With no majority, none starts. Nor does any if the odd disk's log was founded later than the majority's, which the ID tells: two old volumes must not outvote the one
that has the current records. The clock is only ever a reason to refuse. Two logs that 0.2.0 founded cannot be put in order this way.

**Test.** `IdentityCheckTest`, and a round of `LostDiskTest`.
