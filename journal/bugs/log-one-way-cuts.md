# One-way cuts between log nodes stalled streams

Both were [left open](log-4-leader-that-nobody-can-call.md) by the fix of `log-4`, which an independent test of the log had found.

## A ring of three cuts

**How it showed.** The controller cannot call B. Some seconds later B cannot call C, nor C the controller. Nothing was answered for as long as that lasted. Four rings that were cut all at once did not stall.

**Cause.** B's streams had only C as an eligible replica, and C was fenced, since it could not send heartbeats. A controller that merely resigned won the next election.

**Fix.** If a stream has waited 4 s for a fenced replica that says it serves, the controller resigns (`ResignationPolicy`), and takes no votes for 4 s. It still gives its own, so Raft sees only lost messages.
The wait doubles each time, since that replica may be unable to call anybody.

**Test.** `test_the_log_serves_in_a_ring_of_cuts` in `verification/known-issues`, and `HandoversTest`.

**Cost.** If no other node can be elected, there is no controller for those 4 s. Streams that have a leader go on meanwhile.

## A node that its peers cannot call

**How it showed.** Its streams went back to it once a minute, and each time stalled until the next handover.

**Cause.** It copies every record, so it is in sync, and Kafka's balancing elected it.

**Fix.** The active controller does that balancing itself, and passes over a broker to which it cannot connect (`PreferredLeaders`). To put that broker last among the replicas would also do, but a needless handover would then spoil the balance for good.

**Test.** `test_streams_do_not_return_to_a_log_node_that_its_peers_cannot_call`, and `LeaderElectorTest.aStreamGoesBackToItsFirstReplica`.

**What is left.** Streams still return if that node is itself the controller and only its broker's port is cut, or if only the third node cannot call it. A worker that has moved them away also hands them back once.
