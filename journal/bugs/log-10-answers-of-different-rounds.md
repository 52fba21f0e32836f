# A starting log node trusted answers that were out of date, and could vote twice

This is the rest of log-10. All three were found by reading, and no loss was seen on real nodes.

**How it showed.**

1. A starting node asked its peers until it had heard each. One could answer, stop, and come back on an old disk before the last was heard.
2. One round of questions takes time too. Two nodes on old disks could each see the other as current or as waiting, and both be admitted. Together they outvote the third.
3. An old disk has forgotten its votes. If one was still on its way to the candidate, the node could vote again in that epoch, and make a second leader.

**Cause.** `Peers.hearAll` kept each peer's latest answer, from whichever round. A node said that it ran only after it had decided to. And `RejoinCheck` compares logs, which show no election that is still open.

**Fix.** All must answer in one round. A node that may start then says that it runs, and asks once more (`Admission.confirms`). If it is no longer admitted, it takes that back.
Each of two nodes says so before it asks, so at least one sees the other. A peer that restarts after the last question sees this node running.

Before its controller starts, a node notes a vote for nobody in the latest epoch that any peer knows, unless its file already has a vote or a leader for it (`KafkaFolder.abstainThrough`).
A candidate writes down its epoch before it asks for votes, so a forgotten vote that can still count is for that epoch or an earlier one.
Of four nodes or more, the candidate may be the one that is not heard. To stand in epoch *e* it had to win a pre-vote, which brought a majority to *e* - 1, and so one of those that are heard.
There the node therefore abstains for one epoch more. Of three, [the pledge](log-13-restart-while-another-is-down.md#why-it-is-safe) has ended every election that involved the missing node.

**Test.** `AdmissionTest`: `aPeerThatHasGone...`, `aPeerThatComesBackOld...`, `aNodeSaysThatItRuns...`, and the two `anOldDisk...`, which ask Kafka's own rule whether the file allows a vote.

**Cost.** One more round of questions at each start. Peers that are never up at the same time keep a node waiting. One of four or more that starts while another is down causes an election of the controller.
