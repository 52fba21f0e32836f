# Committing at the speed of a majority

```sh
bin/baton bench --workers 10 --scale 0.05 --bulk 100 --rate 213000,213000,213000 --fault noise:log@1,kill:log@3,freeze:log@3 \
  --worker-flag=--set=commitByMajority=true
mvn -pl verification/simulator -am test -Dtest='SpoolSimulationTest,SpoolsTest'
mvn -pl verification/conformance -am test -Dtest='SchedulerPlantedBugsTest#isCaught' -Dbaton.bugs=Spools
```

**The problem.** Kafka acknowledges an append once every replica in sync has it. So the slowest of three machines sets each reply's wait, and a dead one stops all replies until Kafka has replaced it.
At 200,000 sales a second the append took 12.5 ms. One noisy log node raised the p99 from 110 ms to between 245 and 1,004, and a dead one stopped everybody for 1.5 s. On 16 machines, one that lost 59% of its time made every commit take 196 ms.

## The options

[A harness](prototypes/log-engines/README.md) timed one writer against three nodes, on five cores and one disk. These are milliseconds, and medians of three to nine runs.

| | quiet, p50 / p99 | 30 MB/s, p50 / p99 | its cores | one starved, p99 | killed, longest gap | frozen, longest gap |
| --- | --- | --- | --- | --- | --- | --- |
| Kafka as it was | 2.4 / 10 | 5.3 / 19 | 1.2 | 187 | 1,523 | 1,560 |
| Kafka, tuned | 3.2 / 12 | 4.8 / 26 | 1.1 | 210 | | |
| Kafka, any of three pairs of replicas | 2.4 / 8 | 4.8 / 13 | 2.3 | 9 | | |
| **Kafka, two of three single replicas** | **1.1 / 6** | **2.0 / 17** | 1.6 | **8** | **20** | **58** |
| BookKeeper 4.18.2, 3/3/2 | 0.9 / 8 | 1.3 / 16 | 0.9 | 7 | 11 | 14 |
| Ratis 3.2.0 | 2.1 / 9 | 2.6 / 25 | 2.6 | 187 | 614 | 3,532 |
| bare files, as a floor | 0.6 / 18 | 0.8 / 6 | 0.4 | 4 | | |

Pairs cannot be fenced while a node is down. Ratis has one leader too. **BookKeeper is the best engine,** but it trusts an old disk, needs ZooKeeper, and has one writer for a ledger, while every stored pointer is a Kafka offset.
So spools use its protocol, with the control stream in ZooKeeper's place, and old logs open as they are.

## The rules, and where they are

A *spool* is a partition with one replica. Only manifests go there, with the timeline that a generation's first one brings. The classes are in `engine.cluster.control`.
The last two columns say in how many of 10,000 runs [the model](prototypes/log-engines/LanesModel.java) fails without the rule, and at which seed `SpoolSimulation` first finds the bug when it is planted in the real code.

| | rule | code | model | seed |
| --- | --- | --- | --- | --- |
| 1 | A spool counts only once the control stream lists it, with its epoch | `SpoolWriter.committed` | 8,518 | 8 |
| 2 | Manifests commit in order, at two spools or in the control stream. A spool that lags skips what is committed | `SpoolWriter.send`, `advance`, `Flight.commit` | | 0 |
| 3 | One connection, and an answer counts only at the very next offset | `SpoolWriter.append`; `KafkaSpool.connect` | 32 | 0 |
| 4 | A spool stays listed until all that it was sent is copied | `SpoolWriter.entryAfter` | 48 | 356 |
| 5 | The winner of a claim seals a spool, and then reads it | `SpoolTakeover.sealAndRead` | 3,626 | 0 |
| 6 | Of each pair it needs one whose epoch is unchanged, or else both | `SpoolReadings.areEnough` | 88 | 23 |
| 7 | It adopts the unbroken run of that leader's manifests, and copies it before the roster | `SpoolReadings.after`, `SpoolTakeover.recordIn` | 9 | 16; 0 |
| 8 | A trim drops only what is copied, over the connection that gave the offset | `SpoolWriter.trim`, `Purger.emptySpools` | 2 | 1; 579 |
| 9 | A reader that needs all that was acknowledged reads the spools by rule 6, and then the control stream | `AcknowledgedState` | 2,612; 1 | 0; 16; 23 |

**Why that is enough.** An acknowledged manifest is on two listed spools, before any seal. The next leader reads one of them that has not restarted, or both, of which one has a sound disk. After its seals no pair can give the old leader two answers in turn.

### Where this differs from the model

- **One entry does the work of four.** `OpenSpools` ends every record while any spool is open. It opens and closes them, counts the copies, and outlasts every trim. It also says where each spool's uncopied part begins, so a takeover reads about 50 ms of input.
- **Manifests carry a random series,** since a log that was put back gives generations' numbers out again.
- **The model's reader took what it found for committed, which is wrong.** A manifest on one spool may never be adopted, and the feed would have shown a batch that did not happen. So such batches count as unsettled. The feed ignores them, exports wait, and only a backup of a stopped cluster saves them.
- **Nothing is given up before the roster.** If the winner's own note shows that two disks have lost a manifest, it stops with the spools still listed, and a disk can be brought back.
- **The epoch is enforced.** The study saw Kafka raise it at every restart, but nothing promises that. A log node with spools now starts its broker only once the last run's is fenced (`Admission.isHarmless`). It leaves spools out of its comparison with the peers, and cuts a damaged one off at the damage. The study deleted it instead, which would lose acknowledged manifests when a power loss tears two.
- **Only such nodes get spools.** They say so by a broker setting, so a user's Kafka and log nodes of 0.3.1 keep the old protocol.

## Input

An append apart waits for the slowest replica again. So while spools commit, batches of up to 225 KB go inline, and what overflows a manifest waits for the next.

That moves the limit to the copy. The control stream takes 450 KB for each round trip, and commits of 196 ms mean about ten a second, which is 120,000 sales. The first version would have reached its bound of 32 MB in seconds, and then stalled until all was copied.
Now, while two records' worth wait, `CopyRelief` appends the input to three other streams *after* the commit, and the copy only refers to it. By reasoning that carries four times as much. It was found by arithmetic, not by a run.

Several manifests in flight would gain nothing, since a broker serves one request of a connection at a time.

## What it gains

Ten workers on one 32-core host, at 213,000 offered. Each figure is from **one run,** on a host that was not quiet, and the two columns are of different builds of the same hour.

| | without | with |
| --- | --- | --- |
| an append, mean | 14 ms | 3.3 ms |
| from a batch's run to its commit | 24 ms | 13 ms |
| manifests a second | 70 | 296 |
| the log nodes' CPU a sale | 11.6 µs | 12.6 µs |
| an append on a nearly idle cluster | 3.9 to 4.6 ms | 1.3 ms |
| p99 beside a noisy log node, from its third second | 245 to 1,004 ms, earlier | 99 ms, and 103 without noise |
| a log node is killed: longest gap, and longest wait | 0.9 to 1.5 s, earlier | 0.02 s, and 309 ms |
| one is frozen | 1.5 s, earlier | 0.01 s, and 261 ms |

At the peak of 264,000 the leader's thread was no busier than the others', so sending each batch four times does not bound one host.

`benchmarks/faults/run.py arcade` passed 22 faults with it on: kills, pauses and power losses of the leader and of log nodes, old, empty, full and damaged log disks, and four kinds of blackout.

Another 11 passed on the last code, with three more blackouts.

A probe with six workers and one noisy log node could not give its verdict on four shared cores, since 8 to 42% of its calls took over 50 ms with no noise. Of the calls sent while that node was stopped, 93% were that late without spools, and 6 and 16% with them.
Its quiet median was 27 ms without them, and 27, 35 and 45 with them, on other builds and at other moments. So **where cores are short, spools may cost latency,** since they make more appends. Time that before they become the default.

`SpoolSimulation` passed 20,000 further seeds, with 3.4 million commits by spools and 450,000 adoptions. Eight in seventeen seeds of `baton simulate faults` have spools.

## The log nodes' CPU

It is nearly a fixed cost: 1.9 cores for 10,000 sales a second on four shared cores, and 2.5 for 200,000 on a quiet host. It follows the number of appends, and the optimising compiler.
A minute after the start, that compiler took 44% of a log node's samples. Appends took 22%, of which the three syncs were 8.

| tried, one run each at 10,000 a second | the log's CPU a sale | manifests a second | |
| --- | --- | --- | --- |
| as it is | 195 µs | 183 | |
| only the first compiler | 140 µs | 241 | Not kept. The cost should end once Kafka is compiled, which was not measured, and TLS needs the second compiler |

A spool is asked for one acknowledgment instead of all, since the broker's list of delayed requests took 4 to 7% of the samples. That was not timed.

## What an independent reading found

They kept the setting off, until [page 513](513-spools-become-the-default.md).

1. **A takeover can wait far longer than this page said.** A log node that Kafka fences for a moment gets a new epoch, but keeps its connections, and appends check no epoch. So the leader may list the old one for the rest of its generation. If it then dies together with another log node, the next leader waits for that node. Each trim now checks the epoch, so the leader opens that spool anew within about two seconds. The simulated spool does not.
2. **Replacing disks in turn can lose commits.** After all workers crash, nobody copies the spools, and a replaced node calls itself caught up without its spool. So the manual's one-at-a-time replacement takes both copies. A worker that kept its disk refuses that log. A node whose spool ends before the listed offset is now not ready until a leader has taken it off the list (`LostSpools`), and `baton status` already fails with no worker. Nothing stops an operator who heeds neither, and a disk that has lost only the uncopied end of its spool still counts as ready.
3. **No spool could be opened or sealed while any log node was down,** once Kafka had fenced it. The answer about the topic then has an error for that node's spool, and `KafkaSpool` took any error for its own. So a leader that died meanwhile had no successor until the node was back. The simulator does not run that class, and my fault runs brought each node back within seconds. It is mended.

## What gets worse

- **A takeover takes longer:** 20 to 35 ms on shared cores, for a new connection, a seal and a read, and more when they are starved. Each worker could keep its connections ready. A planned change pays nothing, since its last snapshot closes the spools.
- **A new commit may be on two disks only,** as a rule for 50 ms. If both go back, it is lost, and the workers' notes refuse that log. Before, that took two as well while a node was down, and else three.
- **A takeover can wait for a missing log node.** That needs the leader's death, one node down, and another restarted since the leader last listed it.
  After a blackout that one node does not survive, the log itself [waits for that node](../docs/guarantees.md#progress), since two that restart together cannot vouch for each other. So nothing changes there, unless the operator trusts both disks.
  The new case is that all workers have crashed, and log nodes then restart while one is down. An orderly stop closes the spools, and a living leader drops a dead node within about two seconds.
  The way out is the old one: start the missing node, on an empty folder if need be.
  A bounded wait would not be safe, since the restarted disk may be old. The workers' notes would be, if every member of the last roster came back with its own disk, but effects leave without a note. Neither was built.
- A backup of a stopped cluster may hold a last manifest that the next leader does not adopt. That needs one holder, and a node that the backup could not reach. The next backup then asks for a new folder.
- The spools' settings are checked once a generation, and a spool topic that an operator deletes counts as three empty disks.
- A claim, a snapshot and a batch of over 225 KB still wait for three replicas.
