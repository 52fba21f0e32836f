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

When R and S both miss G, each gives the other a **pledge**: its controller ignores G (`RaftFilter`) until the other has given the pledge back. A node is missed as soon as its process has died, or after a minute of silence, unless its controller is heard.
A node that is told to stop gives its pledge at once, if only one peer answers. All that is only a guess, and no record depends on it.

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
If it hears all three and none is that far any more, it takes the furthest of them instead, as it would at a restart.

*R's forgotten votes do no harm.* S has a record of the last epoch that R knew before the pledge, so that election is over. Later R could only vote for itself or S, and S remembers whom it voted for.
If S takes R for a leader and R's disk does not show that, R begins the next epoch.

*So no stream loses a record.* The controllers' log is true, and it says which replicas are complete. R is taken off those before its broker starts, as any node that is behind. Where S is complete it leads, and R copies from it.
Where it is not, nobody leads until G is heard.

`--trust-disk` skips all of this, and so also breaks any pledge.

## More than three nodes

They give no pledges, and a restart beside a dead node stalled each stream that has both among its three replicas. Of five or more, a node now starts without one if all the others serve under a leader of their own
(`RejoinCheck.areEnoughServingWithout`). They are a majority and have each caught up, so one of them has every committed record. The missing node counts as a voter that is behind, and the starting one as behind in every stream.
They must all say so in one round of questions. At first an earlier answer counted too, from a node that might since have come back on an old disk, and so made a majority with the starting node and the missing one.
`AdmissionTest` has the rule. Five real nodes were tried by hand, with intact, old, damaged and empty disks.

Of four, the two that are left are no majority, but every majority has one of them. So if both serve, the further one has every committed record, and the starting node takes that for its mark.
It and the missing node may both be behind, since two of four elect nobody. If a third is behind too, it waits. Two leaders of one epoch would need two nodes that vote twice.

## What must still wait

In each case a history in which all is well looks, to the two live nodes, like one in which the third has an acknowledged record that they lack.

- **R dies with G, or before both have missed it.** That is history 2 with G never away. To rule it out, R and G could not go on when S is cut off, which they must.
- **R and S both restart while G is down.** Both disks may be old, which the log tolerates. If neither had a pledge, one old disk is enough: that is the case in [journal 13](../13-log-engine.md).
- **G returns while S is away.** That is the middle of history 2. Either this or log-13 must wait, and restarts are far commoner.
- **G dies just after a blackout, with records that the others have not copied yet.** Those may be an unacknowledged end, or all that is left of acknowledged records beside two old disks.
- **S is itself still catching up in some stream.** What it lacks may be on G alone, if R's disk is old.

Two more waits have no such proof:

- **R's disk is empty.** A vote belongs to a disk, and Kafka needs two votes to give R a new one.
- **G dies just after a blackout as a stream's only candidate, although R's copy was as long.** R could be elected, if both nodes remembered how far G had come when they started.
  We gave that up: G may only be cut off from the controller, and still acknowledge a record with S after S has been asked. `LeadershipTest.knownIssue...` shows the wait.

## The trade

A pledge lets its giver restart without G, and keeps G from replacing its holder. No rule can have both, so the question is when to give one.

| G | Pledges | What waits |
| --- | --- | --- |
| Its process has died | at once | nothing new, since G must hear both others to start |
| Silent, and R is stopped gracefully | R's alone, until it has caught up again | nothing new, since R would have waited for G |
| Silent for under a minute | none | a crash of R or S, as in 0.2.0 |
| Silent for longer | yes | **new:** a failure of R or S before both have noticed G's return |

The first version pledged after 5 s of silence. A cut of 8 s that moved on to another node then stopped the log for as long as the second cut lasted, and so did a gap of 0.3 s between the two. With 0.6 s or more the log served.
It was back within a second of the second node's return (two runs). Cuts and pauses of seconds are common, and a machine that has lost power stays away for longer than a minute, so that is where we now draw the line.
We keep the last row because a lost machine can be away for days, and a crash of a second node in all that time is likelier than one in the second of its return.

A refused connection does not show that a process has died, since a firewall can refuse. So each node also keeps an idle connection to each peer, which a death closes and a firewall does not (`IdleConnection`).

## What a second reading found

- **A pledge could stay for good.** S led, and wrote records that it could not commit while R was down. It vouched for R, and lost its disk before R had copied them. With all three up, R waited for somebody to come that far, and ignored G. Hence the lower mark above.
- **A node that needed over 0.5 s for each answer was never heard,** and so a starting node never got its receipt. A node whose host takes the connection now has 2 s.
- We found no way to lose a record. An acknowledgment needs every in-sync replica, and that set changes only through the controllers, so with S. On real nodes we cut off only G's controller, so that its broker went on with R's, with S cut off or lagging.
  Then both died, and R came back on an old disk. The log served with every record, or waited for G where S had lagged.

**Test.** `PledgesTest` has the rules for who is missed. `PledgeTest` walks through every state of a model in which one of three nodes gives pledges, with any order of deaths, old disks, restarts and cuts (169,000 states), and again without records but with a late answer (565,000).
It takes random walks where all three give them. Without the ignoring, the model loses records. It has no epochs and no streams, so those two steps rest on the argument and on real nodes:
`TwoNodesTest` restarts nodes on intact, old and damaged disks, and stages history 2. `AdmissionTest` and `LogNodeTest.anOldDiskAndALaggardCannotOutvoteTheOnlyCopy` have the waits that must stay.

**Cost.** The last row of [the trade](#the-trade). A graceful stop beside a missing node waits up to 5 s for its pledge to be held. Each node asks the others for their status ten times a second. We depend on one more of Kafka's internals.
