# After two log nodes moved, the log never served

**Found by** an independent test of the operator's procedures, `runbook-1`.

**How it showed.** Two log nodes were stopped in turn, and started on their own folders at new addresses, as the manual says. All three then waited for each other.

**Cause.** A node puts new addresses into its controller's log only at its start. The one that had stayed up had the longest log, and asked for votes at the old addresses.

**Fix.** Each of Raft's requests goes to the address that the node knows now (`ReaddressingChannel`).

**Tests.** `NewAddressTest.twoMoveAtOnceWhileTheThirdRuns`.

**Cost.** Nothing.
