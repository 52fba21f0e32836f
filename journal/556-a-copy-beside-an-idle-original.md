# A copy of the log beside an idle original

```sh
mvn -pl verification/simulator -am test -Dtest=LayersTest
mvn -pl tools/cli -am test -Dtest=BucketBasesTest
bin/baton simulate faults --layers --pending --seeds 300
```

## The problem

An image of the log nodes' disks has its original's cluster ID. With the same `--bucket`, it deletes the bases that it gives up, and those may be the original's only durable state.
[Nobody deletes beside a file of another history](528-layers-and-a-bucket.md#deleting). But an original that has served nothing since the image has written no such file, and the manual called that a limit. It is two cases, and only one is a limit.

## A stopped original cannot be protected

Take two worlds. In the first, every node stops, and starts again on its own machine. In the second, every node stops, each machine is imaged whole, and the images start with the same names and addresses in another network. The original stays off.

The nodes that run read the same disks, pins, flags, clocks and bucket in both worlds, and hear from nobody else. So they do the same in both.
In the first world a purge must delete the bases from before the stop, since those hold the values that it promises to erase, and the periodic one must do so unasked. So it deletes them in the second world too, where the original needs them.
No rule has both erasure and the safety of a stopped original. The same holds for an original that is frozen, or cut off from its log or the bucket, since nobody hears from that either.

| option | why not |
| --- | --- |
| Never delete a file from before the last cold start, until an operator confirms | It is safe. But every power cut would then end erasure in silence, and the bucket would keep a whole state for each. The operator who forgot the bucket of a copy would confirm too. |
| An owner's mark, a lease or a lock in the bucket | A restart must be able to take it, so the image can. |
| Put the hosts' names or addresses in the files' names | Images often keep them, as in another namespace of Kubernetes, and a real move would stop erasing. |
| Encrypt each base, and erase its key | The keys would lie in the log, which is copied, so this is safe and erases. But no file could ever be deleted, and the bucket would grow by a whole state a day. |

## A running original now objects

- An idle leader lists its files every `trimMillis`, which is 5 s. If one is of another history, it warns and takes a position. That gives it a snapshot and a mark which the copy's history lacks.
- The leader and the purge delete a base no sooner than three such periods after it was given up. By then the copy's own files have been in the bucket for that long, and the mark has come.

We did not let an idle leader write a mark by itself. A deposed leader would do that too, and stop its successor's deletions for good. Nor does it take a position at a fixed period, since every idle cluster would then write deltas, layers and backups, and `baton delete-topic` would find that it had served.

**It costs** an idle cluster one list of its files every 5 s, and a purge with a bucket up to 7 s more. No format changed.

**It rests on time,** which cannot be avoided: an original that takes over 15 s to answer is a stopped one. A copy that has been through 256 generations has also forgotten the epoch at which the two parted, and no longer objects to a mark from that time.

## Tests

The simulator now fails any seed that deletes a file within the grace, and a planted bug that removes the grace is caught at seed 2. The planted bug that deletes the spare's files is caught at seed 181, of a limit of 1,000.
`LayersTest` gives a copy the original's mark after 14 s. `BucketBasesTest` puts a copy's file beside a real idle cluster, and waits for its marks.

We also ran it once on real processes, with the defaults: an idle cluster, and a copy of its folder in another network namespace that shared its SeaweedFS. The copy was purged at once. The original warned after 12 s, the copy refused to delete, and no file was lost.
