# log-11 and log-12: a worker erased the last copy, or mixed two histories

**How it showed.** In log-12 all log nodes started on empty folders. The worker founded a new cluster, erased its disk, and served with no data.
In log-11 old copies of the log were put back. A worker that kept its disk stopped at first, but joined once the new history had reached its snapshot's number.

**Cause.** A disk was taken for a mere cache. Any other cluster ID erased it, and within one cluster only numbers were compared, after the worker had already claimed.

**Fix.** Before it writes any change, a worker stores a stamp of the snapshot that the change belongs to. Watermarks would not do, since they follow the data.
`Witness` checks each read of the log by an outsider against that stamp, and a worker claims or joins nothing until one has passed.
It stops if the log is empty, is another cluster's, ends before that snapshot, or has another of that number. It first has the log's end confirmed, so a stale read stops nobody.
It appends nothing to the control stream, so an empty log can still be restored into, and it starts as usual once the right log is back.

- A log restored from a backup of the disk's own cluster is known by its fingerprint key, and the store is emptied as before.
  That log may be a copy for staging, and nothing in it says so. So the store's files are first linked into a folder beside it, with their stamp. Back at its own log, the worker checks that stamp, and only then drops the copy.
  At first it went back by itself. But that is also what it sees when the folders from before a real restore are mounted again, or an old `--topic` is given, and it then served without all that had been acknowledged since.
  So it now stops there, until its `store` is deleted. Its message says to keep the copy, which still tells whether that log has gone back.
  A purge empties copies, or it would leave erased values behind, but keeps their stamps. None makes way for another, since any may be the one that matters, and a store that damage has emptied replaces none.
  At first a worker stopped at eight copies, which ended a nightly restore for staging on its ninth night. Now only the disk's size bounds them.
  At first that went for any such log, so a worker that met the log of an abandoned restore erased newer data and joined it. A restored cluster's ID now
  exceeds the key by the time of the restore, and a disk gives way only to a later one. A wrong clock costs a refusal.
- Workers meet only through the log, so at first one on an empty disk founded a cluster while its peers refused. They now note `Objections` in an
  empty log. A founder looks before it claims, and again before its roster if an expected worker has not come. It waits until each objector has come back without its state.
- They object to a log that was put back, too, and every starting worker looks. Log nodes rank copies by the epoch of their last record, so a note could make an old copy outrank a whole one that returns later.
  Notes therefore have a stream of their own, which was the sixth for input. They lapse with the log's next snapshot.
  At first they went in the stream of code, unless the witness knew of a later deploy than the log. One that had been down during that deploy could not know, and put its note in the place of the jar.
  One that did know left no note, so a worker on an empty disk served. A disk that only 0.2.0 has used still leaves none in a log that was put back, since 0.2.0 wrote input to that stream.
  The witness writes down a deploy at once. At first it did so with the next snapshot, so it forgot one that no request followed.
  It also stops at a log that lacks that deploy. At first it compared only snapshots, so if no request had followed, it served the old code without a word.
- `cluster up` remembers that its log has served, and then starts workers with `resumeOnly`. Those stop at an empty log before they claim, as do those of `cluster start`, which have no application.
  They first have its end confirmed, or one stale read would stop them.
- A snapshot older than the log's spare base cannot be compared. That is usual after a long absence, so it passes, unless the worker has noted a loss at an earlier start,
  or the log's `Timeline` says that its position was given out by a generation that began after it was cut.
- A damaged store is emptied before the log is read. Its stamp has a second copy in a small file, so it is still a witness.
- `KafkaLog` stops a running worker once an append, or the confirmed end of a stream, lies below an offset that it knows to be committed.

**What nothing can see.** [Most of this is now seen](../350-workers-witness-every-reply.md). Take two runs. In one, the power fails, every worker loses its disk or stays down, and a worker starts on an empty one. In the other, the cluster had gone on, and copies from that moment were put back.
Until a worker that kept its disk has started, every byte that any running node can read is the same in both. The contract makes it serve in the first, so it serves in the second.
An emptied log and a new one are alike in the same way, unless the worker is told which to expect: `--set resumeOnly=true`, or no `--app`.
A witness that comes after the new history has been acknowledged refuses to join it, and keeps its disk. It does not stop the others, since both histories now have requests that the other lacks, and only an operator can choose.

A witness also misses requests since its last snapshot, which is at most about 0.7 s of them. Its disk holds only snapshots, so it is the same as if they had never come (`WitnessTest.knownIssueItMissesTheLossOfRequestsSinceItsLastSnapshot`).
A synced note on each worker before each reply would show such a loss, but not mend it, and would put every worker's disk in the way of every batch. If the log has lost only a deploy, it stops but leaves no note.
On real log nodes we could not get as far as the ranking of a note. Old copies that have run have their own history of the controller's log, at the same epochs, and both crashed on the records of a whole folder that returned. So [empty them and trust that one](../../docs/recovery.md#when-two-log-disks-are-lost).
A disk that 0.2.0 wrote has no stamp until its first snapshot, so only its cluster and number are compared.

**Test.** `WitnessTest`, `KnownEndsTest`, `SetAsideTest` and `OneHistoryTest`.

**Cost.** Two small writes for each snapshot, and a few reads of the catalog and the stream of notes at a start. Input is spread over five streams, where it had six; we did not measure that. A disk of an unrelated cluster must now be emptied by hand.
After a restore a worker's disk needs room for its old state as well.
