# recovery-1, scheduler-2, hostile-1: a replay filled the heap of one worker after another

**How it showed.** A healthy cluster served price lists, documents or seat maps. After one kill the replay ran out of memory, on each worker in turn and at
every start. The batches were committed, so nothing but a far larger heap helped.

**Cause.** The first run spreads a batch's entities over all their owners. The replay sent all that a group had touched to one host, which kept them decoded
to the end, with no budget. Every other bound went by the stored size, which is 210 bytes for an `int[1_000_000]`, and left out cached entities.
And no snapshot could be cut during a replay, so a few workers had to hold all that many had changed.

**Fix.**
- An entity counts as its stored size or a quarter of its decoded size, whichever is more, in every budget and cache. A batch also counts those that it finds in a cache.
- A host counts what it holds (`ReplayHost`). If its groups do not fit `budgetBytes`, the worker with the largest budget runs all the batch's calls in order, in slices. It
  writes each slice back and lets go of it. The log's keys are by group and not by call, so it finds the next keys by running ahead (`ReplayScout`).
- A batch's input may not fit either: that of 128 workers can come to a third of a heap. A reader keeps only the earliest calls that fit its budget (`ReplayInput`), and sends a sole host
  only its share. The replay goes as far as all have got, and the rest is read again.
- One request must fit one worker. So one whose objects add up to a budget along its hops does not stand, and runs in a huddle or a rehearsal, which may refuse it.
- A replay stops for a snapshot after a batch once a worker has `maxUncutBytes` of changes, and within a batch once it holds four times that. Such a snapshot
  keeps the log's old trim marks, and the next replay skips the calls that it has.

**Test.** `ReplayMemoryTest` asks the collector how many entities are alive while one or two workers replay what twenty ran. `ReplayTest` kills a worker
after snapshots within batches. Every seed of `simulate schedule` now also replays on at most three workers with budgets from 1 kB and no caches, and fails if a host holds more than its budget.
That test once failed because its evenly spaced calls happened to give no such snapshot. Its workload was then changed to a burst, with the same assertions, and another engineer accepted it as a replacement that is as strict.
`FeedAndBackupTest` restores a backup to either side of such a snapshot. A third of the seeds of `simulate faults` have small budgets.
That simulation deploys between crashes, and every seed of it fails if the counter `replays_over_budget` has risen. `ReplayAcrossDeploysTest` does the same with compiled code, whose deploys make stored entities many times larger,
and replays on at most three small workers with no caches. Both fail if a host ends its slices too late.
With traces, the check of the budget failed where nothing was wrong: a call that aborts is run once more on one stack, and the objects that it had fetched were then counted as if earlier calls had left them.

**Cost.**
- A batch that does not fit is replayed by one worker, and so takes as long as all workers' shares together. Entities that do not fit one slice are decoded again in each.
  On three cores of a busy host, answers resumed within 7 s of the kill in the case of recovery-1, and after 5 to 31 s in that of scheduler-2, where one worker decodes every price list again for each round of the tail,
  and the collector takes most of the time. 0.2.0 finishes neither. Dropping each decoded list after its call gained nothing that we could measure.
  `benchmarks/storm.py` passes on five cores, and had run everything 32 s after the kill. We did not time a large cluster.
- Where nothing is sliced, the cost is within the noise. With three workers selling 8,000 tickets a second on five cores, sales resumed 0.33, 0.58 and 0.69 s after three kills, and with 0.2.0 after 0.39, 0.45 and 0.46 s
  (`bin/baton bench --workers 3 --scale 0.01 --warmup 8 --seconds 10 --rate 8000,8000,8000 --fault kill:hot@4,kill:leader@4,kill:hot@4`, once each).
- Caches hold fewer entities of the kinds that grow more than fourfold when decoded. A request [aborts](scheduler-5-wide-request-is-never-answered.md) if its entities, the largest apart, take over four budgets when decoded, by default a quarter of the heap.
- A snapshot may lie within a batch, which 0.2.0 cannot read. Only a whole batch has a digest, so a replay that differs is noticed only after such a snapshot is committed.
  The snapshot has the digest so far, so every later start notices it too. The feed, `export --allow-incomplete` and a restore into that batch at first gave out its state unchecked. Now they wait or refuse
  (`LogHead.isSnapshotChecked`), which `FeedAndBackupTest.aSnapshotWithinABatchThatDiffersIsNeverServed` shows.
  Going back to the old JDK would not get past such a snapshot. But a replay lets nothing be trimmed, so a backup also copies the input since the last snapshot between two batches, and a restore starts from that
  (`aRestoreGoesBackBehindSuchASnapshotAndKeepsEveryRequest`). No acknowledged request is then given up.

The first form of this fix made the cache [thrash](cache-thrashes.md).
