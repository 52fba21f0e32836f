# A log node that is cut off or slow

**To repeat it:** `sudo benchmarks/faults/run.py log-trouble --faults cut,cut-replies,isolate,slow --rate 1000`.

Kafka replaces a node only when its controller stops hearing from it. The independent checks found two faults that it
therefore never notices, and each stopped all answers for as long as it lasted. The target is 4 s.

`benchmarks/faults/run.py log-trouble` causes both on one host, with nftables and a throttled loop device. A proxy would have
needed other addresses for the workers than for the peers, and does not lose a connection's first packet as a cut does.

## Workers cannot reach a log node that its peers can

| option | |
| --- | --- |
| the node notices that no worker calls, and steps aside | Not built. It misses a cut from some of the workers, and gives up a copy for no fault of its disk. |
| workers tell the other nodes, on the third port | Not built. That port has no authentication. |
| Kafka's admin client | Not built. It cannot be told whom to ask, so a third of its requests would go into the cut. |
| **a worker asks each broker itself, and reorders the replicas** | Built. The node stays in sync, so every record keeps three copies. |

A late append starts a roll call every 250 ms. A leader that misses four, while others answer, goes last in every stream, and
Kafka elects the new first ones (`Diversion`). The order of the replicas is the only shared state, so two workers with different cuts
settle on the third node. Against flapping, a worker may move twice in a row and then once in 30 s. It hands the streams back
after 30 s of answers, and that time doubles.

At first a worker had to reach most of all the brokers. With one cut off and another frozen, that stalled for the whole 10 s in
one of three trials. Now it counts only those that are in sync.

## A slow disk

An append waits for every replica in sync, and one that takes half a second for each stays in sync.

| option | |
| --- | --- |
| a shorter `replica.lag.time.max.ms` | Not tried. It does nothing for a slow leader, and would drop healthy followers in a collector's pause. |
| the node stops | Not built. It would need an operator, and no other node could restart meanwhile. |
| **the node asks to be fenced, and resigns as the controller** | Built. It goes on copying and voting, and one heartbeat brings it back. |

It times a small synced write five times a second, and compares that with its peers' (`Recusal`), so a disk that all three share
is never blamed. Our first version resigned with Kafka's `ensureNotRaftLeader`, which shuts Raft down for good, and the cluster
hung after the second slow disk.

## Numbers

The longest time with no answer, for a fault of 10 s on each log node in turn. Four workers, on a host that was busy with other
work (a load of 5 to 45 on 32 cores). Every run passed the history checker. [Raw output](results/failover/log-trouble.txt).

| fault | before, `8929541` | after, `2d980d9` |
| --- | --- | --- |
| all workers cut from it | **10.6**, 1.5, 0.5 s | 0.0, 1.5, 1.5 s |
| the same, but only its replies are lost | not measured | 2.1, 1.5, 2.1 s |
| two of the four workers cut from it | not measured | 3.6, 0.1, 0.0 s |
| all cut from it, and 6 s later another frozen | not measured | 2.1, 2.1, 3.5 s |
| it is cut from everyone; from one peer | not measured | at most 3.1; 0.9 s |
| its disk held to 40 writes a second | **9.9**, 3.0, 1.9 s | 2.6, 2.1, 1.7 s |

The 3.6 s was the seventh cut in under three minutes. The leading worker made no move, probably having used up its own, and another did.
Earlier runs of the same design had slow disks stall for up to 3.6 s, and a single request waited up to 4.5 s.

A short stall often means that the node led none of the few streams that four workers use. The script's first cuts leaked:
a connection that had outlived one cut could slip through the next. The figures for "after" are from the corrected script.

- **At 150 writes a second** the disk is near the threshold. The node stood aside after 7 to 20 s, and until then requests waited up
  to 2.5 s. We kept the threshold, since a false alarm costs a copy. 30 s at 40,000 requests a second raised none.
- **A slow disk while another node is frozen** stalls for the whole freeze, in 3 of 3 trials. The slow node is back within 1.4 s, but
  every append then needs its disk.
- Not measured: separate machines, a rate near the peak, and TLS.

## A freeze just after a blackout

Two earlier runs saw stalls of 6.2 and 7.0 s, on a host at twice its cores in load, and in one no append had failed. We hunted for
it on the old code, `8929541`.

| trials | worst stall |
| --- | --- |
| 18 freezes, 0.5 s after the workers served | 3.5 s |
| 6 after a blackout that left two controllers behind the third | 3.4 s |
| 18 by `faults run`, and 13 more on three cores | 3.4 s, 3.9 s |
| 7 with all seven nodes on two busy cores | 3.1 to **8.2 s** |
| the same with **no freeze at all**, 3 trials | 3.6 to **10.1 s** |

**Wrong guess:** that the third log node was still waiting to be admitted. It served up to 2 s after the others, or 17 s on two cores, but always
before the workers did. The long stalls come only on a starved host, and come without the freeze too. So we think that they are
cold workers running the blackout's backlog, and not the log. That is an inference, as the nodes' output from those two runs is gone, and nothing was changed
for it. At `2d980d9`, three freezes on two cores stalled for 3.0 to 5.9 s.

The stalls of 3 to 4 s that we looked into were freezes of the leading controller. Its successor is elected after 1.5 s, and then
gives the frozen broker a whole new session of 1 s.

## A log node whose clock is behind

An independent check set one log node's clock back by two hours, and nobody was served until it was mended. Kafka refuses a
record whose time is an hour ahead of the broker's, and ours carried the worker's. A setting of the topic lifts that limit, but
only for new topics. Nothing reads that time, so records now carry zero.

## A test that waited for the wrong stream

`ClusterTest` once hung until its timeout, at fe8397d on two cores, while the cluster served. It waited for the first input stream to be
trimmed three times. But a scribe stays with the stream that last won a race, and after a log node was killed nobody wrote to that one again.
The streams in use were trimmed to within a few records of their ends.

The test now waits for every input stream, and excuses one only if it is nearly empty and takes nothing while the others take forty records. A
second reader found that the first replacement could excuse a live stream by chance, and asked for both of those conditions. Two small things
remain: the losers of races stay in a stream that nobody uses, and scribes never go back, so the log nodes' loads can stay uneven.
