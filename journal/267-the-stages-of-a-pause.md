# The stages of a pause, and snapshots by load

**To repeat it:** `bin/baton bench --fault kill:hot@5` prints the stages, as does the leader's line `caught up`.
In simulated time: `bin/baton fleet --rate 200000 --runs 2 --freeze 3000 --counters`, with and without `--set snapshotRequests=1000000000`.

## The problem

At 150,000 checkouts a second, [a kill stopped hot sales for 0.8 to 1.3 s](141-both-schedulers-on-one-host.md), and the aim is 0.5 s. We did not know where the time went.

## The stages

These are milliseconds. The limits are for 200,000 a second on 16 machines with round trips of 2 ms and appends of 9. The real runs had three workers and 15,000 a second,
with the log and the driver on the same five cores of an overloaded host, and each was a worker's first failover. So they show cold code and a lack of processors, and little else.

| stage | its limit | simulated freeze | two real kills |
| --- | --- | --- | --- |
| detection | a round trip after a kill, and [the timeout](268-how-long-a-silence.md) otherwise | 755 | 130; 108 |
| claim | a round trip and an append: 11 | 12 | 62; 318 |
| read | 2 MB of manifests: about 20 | not modelled | 45; 12 |
| roster | an append: 9 | 9 | 65; 24 |
| restore | two legs, and the last delta's way to the disk: about 10 | 5 | 37; 14 |
| replay | the hot event's 14,000 to 20,000 calls at 7 µs: 100 to 140 after a kill | 276 | 246; 195 |
| first answer | a request's usual wait: 50 | 40 | 119; 47 |

A client sees more silence than their sum. A post waits for its slowest call, and the hot event must find a host and its sections again, which takes another 50 to 150 ms in simulated time.

## The read

A claimant read the whole control stream. That holds the inline batches, 7 MB a second at this load, and is trimmed every 5 s. It now starts where the latest snapshot that it knows was cut.
By those figures that is about 2 MB in place of 10 to 45. We did not time the two against each other.

On 16 machines, a reader also took each manifest of over 256 kB for doubtful, since the start of the next record did not fit its fetch. It then asked all replicas, at 50 to 100 ms each time. A fetch now has 512 kB.

## The replay

The hot event's calls are serial, and their results leave through one link. So only a shorter stretch helps much. A snapshot is now cut once each worker has had 2,000 requests, but at most five times in `snapshotMillis`.
That is not done if the last delta had over a kilobyte for each of those requests, so large objects that keep changing are not written five times as often.

| simulated, one run each | every 700 ms | by load |
| --- | --- | --- |
| positions replayed after a freeze | 176,617 | 118,609 |
| the replay, in ms | 415 | 276 |
| records appended in a calm second | 443 | 1,071 |

Most of what is left ran during the freeze, when no snapshot can end. Stopping the sequencer then would shorten the replay, but also stop the four fifths of single calls that go on.

**The price** is more appends, and up to five times as many deltas for a restore to read. Those are smaller than a fetch, so a new standby now reads nearly all of the state's streams, where it read about half.
We worked that out, and did not measure it.

**Their cost in sales is open.** On 16 noisy machines, one run each sold 164,000 a second with them and 251,000 without. But a slow worker was twice dismissed and let back during the first, and none during the second.

## On 16 machines

One run at 200,000 checkouts a second, on machines with up to half of their time stolen, struck three workers half a minute apart, and restarted none. Its audit passed.

| | stall | in ms |
| --- | --- | --- |
| the hot host is killed | **0.41 s** | detection 27, claim 37, read 13, roster 32, restore 12, replay 233, first answer 46. The hottest lane's input took 34, and its calls 132 |
| a slow worker is dismissed, and the leader is killed 1.4 s later | **12 s** | about 10,000 of restoring, and 1,911 of replay |
| a worker freezes | **10.5 s** | detection 471, about 9,000 of restoring, and 562 of replay |

The p99 rose from 0.3 s to 1.1 s after the first, and had not fallen 9 s later. **So only a single failure met the aim, and only for its silence.**

The later two lost the only copies of some partitions, since new standbys had needed from 20 s to, with interruptions, 80. Each wanted about 90 MB, in small chunks of which each costs a whole fetch.
That reading probably also held the p99 up. A new standby should get its partitions from their owner's disk, which is not built.

The leader had twice caused such a loss itself, by dismissing a slow worker. It now puts that off for up to a minute while a standby lacks one of that worker's partitions (`StandbyCoverage`). That has run only in the simulator.

## Wrong guesses

- **That lanes wait for each other's versions.** Without the pacing of frames the simulated replay took 287 ms. When a lane also ended its turn for each version that it passed on, it took 318. Neither was kept.
- **That reading the owners' stores in groups would matter.** An owner has only some thousands of requests' keys. We did not build it.
