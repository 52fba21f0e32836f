# The feed, backups and erasure read the log

**To repeat it:** `benchmarks/leaving.py` with `sql`, `waits`, `restore`, `erase` or `forget`.

**The problem.** Nothing could be listed or exported, and a backup meant stopping all three log nodes. The deltas in the log already hold every
changed entity and every reply, so the aim was to read those, and to add nothing to a request.

All numbers are from three workers and three log nodes on one 32-core host, whose load average from other work was 35 to 110. Times are therefore rough.

## Finding old snapshots

A reader needs each past snapshot's position, and a restore its whole record, but the control stream forgets those within seconds.

| option | why not, or why |
| --- | --- |
| Keep the control stream for `keepFeedSeconds` | Every failover reads all of it, small batches included. Not built. |
| Work a mark out from the replies in a delta | Positions have gaps, so that is not where the snapshot was cut. Not built. |
| **Put the previous snapshot in each delta's index** | Chosen. It replaced the list of earlier indexes, which a snapshot has anyway, so it needs no further append. |

With `keepFeedSeconds`, the leader also copies each interval's manifests to the catalog, and each snapshot carries at most 18 checkpoints that say how
far to trim. Kept in the leader's memory instead, they would be lost at each failover, and a cluster that failed over often would never trim.

The default is zero, so that the main job writes and keeps what it did before. The price is that, by default, a backup restores only marks, deploys
and its own last moments.

## Restoring to the middle of a batch

No call depends on a later one, so the calls up to a position replay as they first ran. But no run ever ended there, so there is no digest to check.
That manifest says that its digest is unknown, and a replay does not join it to those before, whose digests are then still checked.

A restored log has code but no roster. With the old roster, new workers would have called on the old cluster's addresses.

**A wrong guess:** that a new cluster ID was harmless. Meanwhile it had also become the secret key of the calls' fingerprints, so a retry on a restored
cluster was a conflict. The key is now a field of its own, and the test retries a call.

## Erasing

Old copies stayed in four places, and none of them went by time: the log until two more bases, Kafka's open segments, a store until half of it is
waste, and the first file of `dev`'s log, which holds code and so is never deleted. `baton purge` forces the bases, begins new segments, blanks
trimmed records in `dev`'s files, and compacts each store once through.

For the segments, I first meant to lower `segment.ms` during a purge, which a crash would have left lowered. But every record has the time zero, so
`segment.ms=1000` can stay for good: only a purge's record, which has the real time, begins a segment. After half a minute of load, each stream still had one.

## Erasing by time

Without `baton purge`, a quiet cluster kept an erased person for ever. With expiry on, that must end by itself.

| option | why not, or why |
| --- | --- |
| Run the purge on a timer | It writes two bases within seconds and drops `keepFeedSeconds`, so each time a reader a few seconds behind would get a 410, and a backup under way would fail. Not built. |
| Purge only after a deletion | An overwritten value and an expired reply must go too, and nearly every request leaves one. Not built. |
| **One base, new log files and a compaction for each period** | Chosen. The usual trimming does the rest, a period later. A busy cluster's own bases count, so it writes no more. |

A timer in memory would never fire on a cluster that restarts more often than its period. So the base's age is read from the log, and the store's from a file beside it.
A stream that nobody writes any more has no receipts to move its mark, so the offsets of the new files go into the leader's marks, and from there into snapshots.

`benchmarks/leaving.py forget` erases a person just after a base, with `keepRepliesSeconds=5` and so a period of a minute. It then sends nothing, and restarts every node after a minute, which brings one step forward.
The email left the last file after 106 s, and with `keepFeedSeconds=60` after 157 s. A reader followed the feed throughout ([output](results/timers-and-data/erasure.txt)).
The bound of four periods in [the documents](../docs/data.md#erasing) is by reasoning. With `purgeSeconds=3`, `faults run` passed all ten faults.
What a periodic purge costs a busy cluster was not measured.

## Results

| `benchmarks/leaving.py` | result |
| --- | --- |
| `sql` | Exported under 5,000 requests a second, and then the feed into PostgreSQL 15 across two kills of the leader. SQL and the audit both gave 316,431 orders, 1,265,724 seats, and 12,319,568,000 cents earned and spent. |
| `restore` | Two backups, the first under load, with a deploy between them that pays promoters twice. Restored onto other ports to the deploy, and to the middle of a batch, each served in 10 to 11 s. Every wallet, seat and order that the audit reads then matched the serial run, in 53,391 and 53,290 replies. A second run passed too, and there a restore to 1,000 positions after the deploy failed the same check, as it should. |
| `erase` | 21 files held the email, and none after a purge of 14 s. Five still held someone else's, so the search does see into them. |
| `waits --rate 10000 --seconds 25` | p99 was 180, 92 and 123 ms in the runs with backups throughout. It was 150, 112 and 138 ms in those between, which backups overlapped by 0, 39 and 9%. |
| `waits --rate 20000 --scale 0.02 --seconds 15` | 216, 258 and 149 ms with backups throughout; 285, 137 and 133 ms between, overlapped by 0, 14 and 53%. |

The medians give 0.9 and 1.6 times the p99 without a backup, but the host's noise is as large as either. So we measured again, [below](#a-backup-at-the-full-rate).

By hand, under 8,000 requests a second, with nine readers that never read, and the leader killed 8 s into the run: a purge of over 1.4 million entities
took 32 s, the audit passed, and the readers on a surviving worker showed as blocked and then as dropped. A second purge stopped, with a sentence, at a
worker that had been killed. Listing 494,817 orders took 8 s.

An export of 1.9 million entities in a 64 MB heap first took 63 s. Two thirds of the samples of a profile were in making a new runner for each entity. With
one runner it takes 15 s, and writes the same files.

## A backup at the full rate

On a quiet 32-core host, six workers were offered 130,000 requests a second, of which they sold 122,000. That is about three quarters of that host's peak, and near the most
that it holds while it writes a base. Runs with and without a backup alternate, and a backup is now stopped when its run ends ([output](results/timers-and-data/backups.txt)).

| the backup | p99 in ms without | with | the medians' ratio |
| --- | --- | --- | --- |
| on the nodes' own disk | 181, 169, 167, 216 | 253, 134, **397**, 264 | 1.48 |
| the same, with its JVM kept to one core | 729, 289, 260, 268, 194, 301 | **6,095**, 207, 205, 268, **440**, **844** | 1.27 |

**The medians meet the target of 1.5, but four pairs of ten do not.** In the worst, the cluster was writing a base of 2 GB, had already fallen behind in the run before, and
never caught up until that base ended. The runs differ too much to say whether the JVM's flags helped.

## Not measured, or not covered

- The feed's rate, any state larger than memory, DuckDB, and a purge while a log node is down.
- The simulator keeps checkpoints in some seeds, and one test renews its log, but it never purges, reads the feed or restores.
- A worker that is down during a purge keeps its old files, and the command cannot tell unless it is listed.
