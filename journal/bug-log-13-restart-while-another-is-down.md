# A log node that restarted while another was down waited for it

This is log-13 and promises-4.

**How it showed.** One log node was down, and a second was restarted on its own disk. Two good disks were up, and nobody was served until the first came back.

**Cause.** A starting node cannot tell whether its disk is old, so it heard every other node. Call it R, the survivor S, and the one that is gone G.

## Why a survivor's word is not enough

Let S have run without a break, in sync, and seen G go. These two histories then look the same to R and S:

1. R is killed, and starts again.
2. S is cut off. G, which was only cut off too, returns, and R and G acknowledge a record. Both die. R comes back on a copy of its disk from the moment of the cut.

Refused connections do not tell them apart, since a firewall can refuse. Nor does a clock, which stands still in a paused machine. So to serve after the first, R and G must have been unable to go on in the second.

## Fix

When R and S both miss G, each gives the other a **pledge**: its controller ignores G (`RaftFilter`) until the other has given the pledge back. A node is missed as soon as its port refuses, or after 5 s of silence, unless its controller is heard. That is only a guess, and no record depends on it.

1. R first ignores G, and then says so, with its position and its epoch. S **holds** the pledge once its own controller's log has reached both (`HeldPledge`).
2. A starting R that hears that S holds its pledge does without G, and keeps the pledge. It counts as behind in every stream, whatever its disk shows.
3. When G answers again, R asks for its pledge back. It listens to G once S has answered that very request (`Pledge`).
4. A starting node ignores each peer until the other has said that it holds no pledge. Pledges are held in memory only, so no old disk brings one back.

## Why it is safe

*While S holds R's pledge, no run of R listens to G.* The run that gave it ignored G first. That run and every later one begin to listen only on a receipt from S that says "not held" and repeats their latest random serial.
S takes R's answers in order, so after that receipt it can only come to hold a later pledge.

*So S has every committed record of the controllers.* A record is committed on two nodes. If those were R and G, R had it before it gave the pledge, and S has reached that position. If one was S before its last start,
S holds nothing until it has made up for its own disk, as R gives nothing until then. Otherwise this run of S has it.

*So no election loses one.* R can only vote with S, which votes for no shorter log. R asks for its pledge back only once it, or G, has come as far as S had at R's start.

*R's forgotten votes do no harm.* S has a record of the last epoch that R knew before the pledge, so that election is over. Later R could only vote for itself or S, and S remembers whom it voted for.
If S takes R for a leader and R's disk does not show that, R begins the next epoch.

*So no stream loses a record.* The controllers' log is true, and it says which replicas are complete. R is taken off those before its broker starts, as any node that is behind. Where S is complete it leads, and R copies from it.
Where it is not, nobody leads until G is heard.

`--trust-disk` skips all of this, and so also breaks any pledge.

## What must still wait

In each case a history in which all is well looks, to the two live nodes, like one in which the third has an acknowledged record that they lack.

- **R dies with G, or before both have missed it.** That is history 2 with G never away. To rule it out, R and G could not go on when S is cut off, which they must.
- **R and S both restart while G is down.** Both disks may be old, which the log tolerates. If neither had a pledge, one old disk is enough: that is the case in [journal 13](13-log-engine.md).
- **G returns while S is away.** That is the middle of history 2. Either this or log-13 must wait, and restarts are far commoner.
- **G dies just after a blackout, with records that the others have not copied yet.** Those may be an unacknowledged end, or all that is left of acknowledged records beside two old disks.
- **S is itself still catching up in some stream.** What it lacks may be on G alone, if R's disk is old.

Two more waits have no such proof:

- **R's disk is empty.** A vote belongs to a disk, and Kafka needs two votes to give R a new one.
- **G dies just after a blackout as a stream's only candidate, although R's copy was as long.** R could be elected, if both nodes remembered how far G had come when they started.
  We gave that up: G may only be cut off from the controller, and still acknowledge a record with S after S has been asked. `LeadershipTest.knownIssue...` shows the wait.

**Test.** `PledgeTest` walks through every state of a model in which one of three nodes gives pledges, with any order of deaths, old disks, restarts and cuts (169,000 states), and again without records but with a late answer (565,000).
It takes random walks where all three give them. Without the ignoring, the model loses records. It has no epochs and no streams, so those two steps rest on the argument and on real nodes:
`TwoNodesTest` restarts nodes on intact, old and damaged disks, and stages history 2. `AdmissionTest` and `LogNodeTest.anOldDiskAndALaggardCannotOutvoteTheOnlyCopy` have the waits that must stay.

**Cost.** A node that was cut off or frozen for over 5 s used to replace either of the others the moment it was back. Now both must have noticed its return first, which should take under a second.
If one of them fails before that, the log waits for it. Each node asks the others for their status ten times a second. We depend on one more of Kafka's internals.
