# The async scheduler among 128 and 1,000 workers

```sh
bin/baton fleet --workers 128 --rate 200000 --scale 0.01 --planned 15000000 --runs 8
bin/baton fleet --workers 1000 --rate 100000 --scale 0.02 --planned 3000000 --kill \
  --set heartbeatMillis=400 --set relayMillis=400 --set silenceMillis=3000
```

They take 6 and 11 GB of heap, and about ten minutes each. **Every figure here is simulated,** with one seed, and with no cost for running code.

## The problem

Each actor sent a mark to each shard, and the sequencer sent each manifest to each actor, which woke two idle threads on every worker. At only 20,000 requests a second, 1,000 workers sent 830,000 frames for each second's requests,
of 125 bytes on average. A frame costs real machines 50 to 200 µs.

## The choices

| what grew | options | choice |
| --- | --- | --- |
| Marks: 2N² for a snapshot | A row waits for all its marks; or marks that meet on a link are added up | Adding up. Nobody but the leader knows how many marks slow hosts will send. A mark may be late, but never early, so it goes last in its bundle. Those of 1,000 workers take under 100 bytes for each |
| Commits: 3N from the leader | Down the tree of rosters; or along the packets' own routes | The routes, where they share frames with other packets, and cross each link once |
| Frames: 2√N for each worker and turn | Longer turns; or [a hub in each row](44-thousand-workers.md), as rounds had | Hubs, above 256 workers. A hub's turn takes 16 ms, which bounds everybody's frames |
| Batches: one for each host and turn | A gap by the cluster's size; or by the actors that really seal | The second (`SealPace`). It allows 10,000 small batches a second, where 128 hosts could seal 23,000 |
| Hints: each origin meets an object N times less often | The same life everywhere; or a life that grows with the cluster | One second for each 16 workers, up to 16 s |

## The results

Counts are for one second's requests. The leader's are what it sent and got.

| workers | requests a second | median, ms | p99 | batches | frames, in thousands | MB | the leader's frames, in thousands | its MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 | 200,000 | 65 | 111 | 4,113 | 74 | 321 | 11.4 | 44 |
| 128, with hints of 1 s | 200,000 | 122 | 211 | 10,257 | 623 | 907 | 13.4 | 22 |
| **128** | 200,000 | 115 | 187 | 10,306 | 634 | 697 | 13.6 | 20 |
| 1,000, before all this | 20,000 | 98 | 145 | 2,113 | 836 | 102 | 14.5 | 11 |
| **1,000** | 100,000 | 395 | 708 | 11,865 | 407 | 547 | 4.2 | 6 |

So hubs carry five times the requests in half the frames, and each request waits four times as long. Longer hints took 128 workers from 1.3 answers about busy objects for a request to between 0.1 and 0.4.
When a hub of the 1,000 was killed, answers stopped for 1.5 s, of which the replay took 1.4.

The admission window's target also grows, by 200 ms for each 256 workers, and a worker's share of the open requests has doubled. Both were worked out from the waits, and not measured.

## What failed

- **A gap by the cluster's size** made the few busy hosts of a small sale wait 70 ms, for nothing. Requests waited 39 to 46 ms at their hosts, where it had been 1 or 2.
- **With 80,000 buyers, 1,000 workers thrashed** after a start or a kill: a post then waited 13 s on average. A loan lasts about 250 ms there, so many requests met a lent buyer, and hosts pulled those from each other.
  With 800,000 buyers it did not happen. So a cluster with hubs suits only traffic whose cold objects seldom meet.

## What is left

- Each worker still reads the position of every batch, which is about 10,000 a second at any size.
- The busiest of the 1,000 sent or got 65 MB for a second's requests, and 233 with the kill. We have not seen whether a worker of 256 MB can do that.
