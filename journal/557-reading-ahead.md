# Backups, exports and lists read ahead

```sh
bin/baton cluster up examples/kestrel/src/main/java --dir c --workers 2 --worker-memory 900 -- --set rehearsalSeconds=0
bin/baton bench --running c --bulk 100 --scale 0.002 --warmup 0 --rate 4000 --seconds 50
javac -proc:none -d classes -cp 'target/lib/*' journal/prototypes/ReadTimes.java
java @bin/jvm/common.options -Xmx1g -XX:+UseSerialGC -cp classes:target/lib/baton-cli-0.4.0.jar baton.cli.data.ReadTimes 3 30 FOLDER Buyer --log $LOG
```

For the bucket, the workers also had `--set minBytesBetweenBases=1000000 --set layerMillis=1000`, and they and the last command had the `--bucket` flags.

## The problem

All three fetched one part at a time, so a round trip bounded them. [A first backup of a billion objects](552-a-billion-objects.md) did not finish, and [a list over 50 layers](528-layers-and-a-bucket.md) timed out.

## The choice

`PartPrefetcher` takes parts in their order, and hands them back in that order. It sorts each 2 MB of them into reads of up to 512 kB of one stream or file. Four reads of the log and eight of the bucket run at once, and it holds at most 8 MB and one part.
Backups, exports, lists, counts of runs and the sweep after a deploy use it. The indexes of consecutive deltas and a backup's input are now read together too.

| option, judged by reading | why not |
| --- | --- |
| `OrderedWork`, with a job for each part | It bounds jobs and not bytes, and small parts would still take a request each. It also interrupts its threads, which would close the file of `baton dev`'s log. |
| Read ahead within one index | A delta or a small layer has only a few parts, which is the slow case. |
| More reads at once | The log keeps four idle connections, and the JDK five to a bucket. More would reconnect, and on a slow link would pass the fetch's timeout together. |

`baton sync` and histories already read parts side by side, and a restore reads a backup's files as streams, so those are unchanged.

## Measured

An idle cluster with 26 to 27 MB of state, on real log nodes and SeaweedFS. The kernel had no `netem`, so the reader slept: 3 ms for each 512 kB of a read of the log, and 30 ms for each request to the bucket.
Each build ran three times in turn, in a new JVM, on three cores that tests shared, with the host's load over 100. Both copied the same number of bytes, counted the same buyers and listed the same keys.

| seconds | before | after | reads, before and after |
| --- | --- | --- | --- |
| **100 deltas in the log** | | | |
| a backup | 5.3, 5.8, 4.6 | 1.6, 1.4, 1.8 | 326 and 65 |
| an export | 7.0, 8.5, 7.7 | 5.3, 4.8, 5.1 | 326 and 62 |
| a list of 80,000 keys | 4.5, 4.5, 4.4 | 2.5, 2.3, 1.9 | 425 and 62 |
| **42 layers in a bucket** | | | |
| a backup | 70.0, 68.9, 69.4 | 5.3, 4.7, 5.0 | 1,810 and 137 |
| an export | 67.0, 66.5, 65.9 | 5.3, 4.8, 5.3 | 1,810 and 149 |
| a list of 80,000 keys | 62.9, 63.1, 62.9 | 3.4, 2.6, 2.8 | 1,809 and 150 |

The state is so small that cold code and the crowded cores take most of what is left, so these give no rate for a large one. **The backup of a billion objects was not run again,** and neither was the p99 during a backup, which can now reach its limit of 50 MB/s.
The gains of sharing reads and of overlapping them were not timed apart.

## An export and a new base

A base does not say which keys have been deleted, so an export cannot go on from one as it does from a layer. It now empties its store and begins anew, at most twice, since a purge writes two. After a deploy it still fails.

## What is left

- Each layer's index names the one beneath, so they are read one after another. That is 1.3 s of the list above, for every page, and would be 43 s with a day's 1,440 layers. A list of indexes in each would mend it, but changes a format.
- A purge's search for dropped values reads from the newest delta back, and still takes one part at a time. So does the feed.
