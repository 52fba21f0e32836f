# Log nodes that move, and followers on slow links

```sh
mvn -pl runtime/log-node -am test -Dtest='NewAddressTest,LeaderConnectionTest'
```

## New addresses

**The problem.** Three nodes on new addresses never elected a controller, and said nothing. One moved node was ignored until both others had been restarted, and the first of those restarts stopped the log for over 110 s.
Kafka keeps the voters' addresses in the controller's log, and the peers' pledges hold until they hear the third at the address in their `--log`.

| who must learn | option | why or why not |
| --- | --- | --- |
| Kafka | Refuse to start, and name the old addresses | It is clear, but the machines may be gone. |
| | Made-up host names, and a resolver of our own | It cannot change a port, and existing logs hold real addresses. |
| | Append a new list of voters on each node | Each would be another record at an offset that Raft believes it has given out. |
| | **Rewrite the others' addresses in the lists that are there** | Offsets, epochs and voters stay. Kafka itself then publishes each node's own address. |
| the peers | Restart them with the new `--log` | It is two more restarts, while only two nodes have the records. |
| | A command that tells them, and a file that keeps it | An old disk would bring back an old address. |
| | **The node tells each peer that looks for it elsewhere, for as long as it runs** | The move is the node's ordinary start, and nothing is stored. |

Only the chosen ones were built. A peer first calls both addresses, and a node starts only once all that it hears know it by its own. So a replacement waits while the old process still answers.
Nothing can tell an old process that is only cut off from one that has gone, so the manual says to stop it first.

Two mistakes showed only on real nodes. Once two nodes had moved, the loss of the third left a worker's new clients with no address to begin at, so workers now remember the live brokers.
And 0.2.1 did not read the pledge in our first new status, so a new node never got a vote beside old ones.

With all three moved, the log served after an ordinary start. With one moved, the restart of the controller cost about 1 s, on busy cores. Each is one run.

## Slow links

**The problem.** A follower on 100 Mbit/s received 609 MB and kept 1. Kafka gave each fetch of up to 8 MB a stream one second in all, and then dropped what had come.

| option | why or why not |
| --- | --- |
| Fetches of 1 MB, or 10 s for each | Both passed at 100 Mbit/s, and only move the limit. With the second, a follower may wait 10 s on a dead connection after a cut. |
| **No limit on the total, and `replica.socket.timeout.ms`, a second, without a byte** | It caught up with 152 MB in 17 s, and received 165 MB, in one run. The link needs 13 s. |

Baton already made the followers' threads. It now gives them Kafka's own sender inside a `LeaderConnection`, which watches that sender's count of bytes, so nothing more is reached by reflection.
