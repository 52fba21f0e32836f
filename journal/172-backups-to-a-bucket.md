# Backups to a bucket, seconds behind

**To repeat it:** `benchmarks/bucket.py s3://BUCKET/PREFIX --s3-endpoint URL --megabytes 500`.

## The problem

A backup went only to a folder, and a second site was as far behind as its last run. Running that in a loop would not do. Each run read every file again, added two files to the listing for good,
and now and then stopped to copy a whole base, which takes 200 s for 10 GB.

## The client

We took Amazon's SDK with the JDK's HTTP client, which is about 9 MB. Its own HTTP clients would add 6 MB and a second version of Netty. We tried no other library.
It is always given its endpoint and keys, since its default search for them ends at a cloud's metadata address. So an instance role cannot be used.

## A bucket has no lock

| option | why not, or why |
| --- | --- |
| A lease in an object | A paused writer outlives it |
| **A conditional write of the listing, and random names for the other files** | The loser of a race fails, and has overwritten nothing |

Deleting unlisted files after publishing, as a folder's backup did, could remove those of a rival that had begun just afterwards. So they are found before the listing is written.

## Following

A run copies only deltas and input, since a restore can begin at any older base. Bases are copied on another thread. That thread also merges small segments into ones of 256 deltas, and each run drops the
last run's input from the listing. That makes about 500 files a day where there would be 86,000, by arithmetic. It costs one more download and upload of each delta.

## What it takes

Two workers, three log nodes, SeaweedFS 4.18 and the command shared three cores of a busy host, over loopback. The state was random bytes, of which 5 MB a second were rewritten while the backup followed.
Then the follower and the cluster were killed. Each row is one run, and every page was right after its restore.

| state | first backup | again, with nothing new | followed for | lag of a reply: median, worst | restore, with the rewrites | workers' start |
| --- | --- | --- | --- | --- | --- | --- |
| 50 MB | 6.1 s | 2.2 s | 40 s | 1.7 s, 2.8 s | 25.8 s | 11.2 s |
| 500 MB | 26.7 s | 2.2 s | 40 s | 1.6 s, 2.8 s | 41.0 s | 16.3 s |
| 100 MB | 9.2 s | 2.6 s | 90 s | 1.7 s, 3.1 s | 32.2 s | 18.7 s |

The first two runs wrote no base. The third had `--set minBytesBetweenBases=1000000`, and its backup gained one. Tests ran beside its restore.

## Not measured

Amazon's own service, a distant bucket, and the lag under the main job's full rate. A restore reads deltas three times: to check them, to check their history, and to write them.
