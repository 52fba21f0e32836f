# Layers, and bases in a bucket

```sh
bin/baton simulate faults --layers --pending --seeds 400
benchmarks/bases.py --rate 15000 --seconds 80 --pause 40 --scale 0.002 --workers 2 --worker-memory 1500 -- \
  --set minBytesBetweenBases=16000000 --set layerMillis=8000 --bucket s3://BUCKET/PREFIX --bucket-endpoint URL
```

## The problem

Only a full copy of the state let the log drop deltas. [The rule for bases](75-smaller-stores.md) already wrote none while the deltas were mostly new keys, so a sale rewrote nothing.
But then every log node kept every delta for good, a restore took a fetch for each of them, and a small hot set beside a large cold one made the log grow to three times the state and then rewrite it.

## Options

Only the last was built. The others were ruled out by reading and arithmetic.

| option | why not, or why |
| --- | --- |
| Copy the log's old segments to a bucket, behind `Log.read` | No reader would change. But a restore would make a request for each delta, 35,000 for 83 minutes of a busy sale, and read all their garbage. |
| Write the keys that a disk has had since a mark | The cheapest in CPU. It needs marks and tombstones that outlast compaction, failovers and fills, and a wrong disk would enter the only copy more often. |
| Levels that merge with each other | Orders and replies are never overwritten, so a merge would write them again and free nothing. Parts are already 256 kB of a few partitions, so it would save a restore few requests. |
| **Merge the deltas into one layer, and rewrite all only by the old rule** | A layer is a pure function of the log, so the simulator compares each with its deltas. Readers apply it like one large delta. |

**Bounds.** A byte is written in its delta, in at most one layer, and in bases. A base by size writes at most half of the garbage that it drops. A restore reads at most three times the state, and one index for each layer.
There are at most 1,440 layers a day. The daily purge begins a new base, and 4,096 layers do so too. An idle cluster writes none, and a trickle one for each 1,024 deltas. The work of a new layer includes reading the index beneath it, and no other.

**In the log** a layer costs a second write, and the log can drop only the start of a stream. So bases and layers have stream 11 to themselves, and a layer is written there only if it should free two thirds of its deltas.

## What the short life of deltas broke

Before, the log kept deltas in proportion to the state, so whoever read all of it had time. Now they may last a minute.

| who | what it does now |
| --- | --- |
| A restore | It first goes to the top layer and notes that on its disk, and then begins again for the deltas. |
| A disk that was away | It reads the layers since. The witness compared such a disk only by epochs, which was safe because it was then erased. So a layer lists the checksum of each delta's index. |
| A deploy's search | Its worker finishes no layer meanwhile. |
| An export, a count of runs | It goes on from a later snapshot. |
| A backup | It copies the deltas first, and after a gap only the layers since. A restore joins all before the last gap into one layer. |
| A purge in the log | A layer could append old values after the purge had begun new files. So the first of its two bases comes before that. With a bucket it writes one base. |

## Deleting

We wanted no list of live files, no lease and no conditional write. A file's name has its base's number, and all below the oldest kept base may go, which is as safe for a deposed leader as a trim is.
The first version forgot that a copy of the log nodes' disks has the same cluster ID, and would have deleted its original's only copy. An owner's mark that is changed by a conditional write would not help, since the copy might win it.
So names also have a position and an epoch, the leader keeps one for its latest snapshot, and nobody deletes beside a file of another history. An original that has served nothing since the copy cannot be told from a move.

## Measured

The command above, once: two workers, three log nodes, SeaweedFS and the driver on four cores of a host whose load was over 100. So the sizes hold, the times are rough, and latency was not measured. The audit passed, through all three restarts.

| | after 80 s of sales | after 800 s |
| --- | --- | --- |
| the workers' stores, with standbys | 845 MB | 4,619 MB |
| the last three layers, before compression | 43.3 to 43.6 MB | 43.3 to 44.2 MB |
| full bases so far | none | none |
| a log node's disk, in the last 40 s | 191 to 315 MB | 189 to 284 MB |
| a restart of both workers on kept disks | 8.8 s | **23.9 s** |
| of that, opening the store | 3.5 s | 15.2 s |
| a start on empty disks, from 1.4 GB in the bucket | | 35.7 s |

So layers and the log do not grow with the history. **The restart missed its target of twice as long.** An earlier run of 30 and 300 s gave 8.8 and 11.7 s, where starting the JVM hides the store. The log node's disk is mostly Kafka's open segments of 64 MB.

**What layers cost.** The same cluster ran `baton bench` at 10,000 a second for 32 s, in turn without a bucket and with one, with a layer every 8 s. Without one it wrote no layer and no base. Every audit passed.

| three runs each | in the log | with a bucket |
| --- | --- | --- |
| CPU of the workers' jobs, µs a sale | 35.9, 39.3, 40.8 | 43.9, 43.9, 43.9 |
| p99 of the hot event, ms | 78, 45, 38 | 59, 67, 73 |

The host's load fell from 130 to 50 meanwhile, and SeaweedFS shared the four cores. So a layer takes 3 to 8 µs a sale, and its effect on the p99 still needs a quiet host.

Fifteen planted bugs were each caught, the latest at seeds 46, 64 and 92. Any change of timing draws those anew, so the test's limit was raised from 400 seeds to 1,000. None has needed that.

## What stands in the way

- **Erasure still rewrites everything,** by default daily, as the stores' compaction does. To keep a file, a purge would have to know that none of its keys was overwritten, deleted or has expired since, which takes reading it or a filter for each file.
- **A restart rebuilds each store's index,** so it grows with what is stored. Layers cannot change that.
- No layer is written during a base, so the log then keeps the deltas of that time.
- `baton sync` and the feed after a deploy need `keepFeedSeconds` if reading the state takes longer than deltas last.
- Only a read notices a lost old file, or the next base replaces it. Nothing scrubs the bucket.
- **Lists, exports and backups read a bucket one part at a time.** With about 50 small layers on an overloaded host, a list got no answer within 20 s in twelve tries. They should read a file's parts together, as a restore does.
- A real service's latency was not tried. A restore has four requests in flight.
