# Manifests of many batches

**To repeat it:** `mvn -pl runtime/server,verification/simulator -am test -Dtest='CommitQueueTest,OutOfOrderCommitTest,GapRecoveryTest,BackupHistoryTest'`, and `bin/baton simulate faults --seeds 20000`.

## The problem

A manifest was one batch, and each began where the last had ended. Recovery, trimming, marks, backups and restores all relied on that. In a scheduler without rounds, hosts finish their batches
in any order. If a manifest had to wait for every lower position, one frozen worker would hold up every reply, which is the fault that the new scheduler is meant to cure.

Hosts cannot each append their batches either. Three real log nodes on one host took about 3,000 synced appends a second. With 128 hosts at 200,000 requests a second, one append in flight for each host gave a p99 of 239 ms.
Batches of up to 32 KB inside one manifest, with one in flight, gave 23 ms, and three in flight were no clear gain.

## The record

A manifest lists batches, each with its own digest. It names the *settled position*, below which all is committed, the sum of digests there, and the last position and time given out.
A batch is listed once it has run and its *sources* are listed: the batches that wrote what it read. Small parts are inside it, and large ones are references.
The round scheduler goes through the same `CommitQueue`, with each batch's predecessor as its source, so it never leaves a gap.

## How a reader tells a gap from a lost record

| option | why not, or why |
| --- | --- |
| A position below the settled one that is in no batch is void | Our first design. The control stream is trimmed, so a batch that a reader had missed would look like a void, and an acknowledged request would vanish in silence |
| The same, and each manifest counts the batches that it settles | Those may lie on both sides of a snapshot, and the earlier ones are rightly trimmed. The count would then never agree |
| **Every settled position is in exactly one listed batch. A void is a batch with no parts** | A hole is always a lost record, as before. An empty batch costs a few dozen bytes |

With the third, `UnsettledBatches` turns any log into the same unbroken list that readers had before. Replay, restore and the check of a backup's history needed no change.
The sum of digests through each batch is counted backwards from the manifest's, so it needs no earlier record.

## Who closes the gaps

We first meant a claim to void whatever its predecessor had not committed. Two things spoke against that. A claim that has been read may still be dropped, if its append was never acknowledged.
And marks would be fooled: an old copy of the log may have a gap where the lost history had a batch, yet name the same last position, so a mark from the lost history would pass.

So the next leader commits a manifest of voids in the record of its roster, and gives the positions that this settles an epoch of their own in the timeline.

## Trimming

A snapshot's position is the first that has not been given out, and its offsets are taken in the same step. Every batch above it is therefore listed after those offsets, even one that commits before the snapshot does.
We had expected to need a rule that holds the offsets back, and there is none.

## Backups

The plan was that backups use only the settled position. That loses acknowledged requests: if the workers are dead, what was committed above a gap never settles, and a backup is the last thing that an operator takes.
So a backup waits up to 15 s for all that was acknowledged before it began. If that does not settle, it adds a file with those batches and voids between them, which is the state that a recovery would reach.
The cluster may only have been stalled, and may fill the gaps later, so the next run replaces that file.

## What it costs the round scheduler

Checkouts on one quiet 32-core host, with 10 workers at scale 0.1 and 260,000 offered for 15 s. The runs took turns, and all were audited. The change includes the new formats, and that day's other fixes.

| | sold a second | CPU for each, in µs |
| --- | --- | --- |
| 0.2.1 | 170,391; 181,603; 198,638 | 88; 82; 75 |
| with manifests of many batches | 157,556; 181,597; 193,267 | 91; 82; 79 |

The ranges overlap, and the medians are equal, though two of the three pairs are 3% and 8% lower.

On four cores of a busy host, with two workers at 8,000 a second, the commit before this change took 388 and 386 µs a sale, at a p99 of 81 and 64 ms. With it they took 395 and 390 µs, at 56 and 61 ms.
At 60,000 a second those cores were overloaded, and showed only noise: 37,000 and 48,000 before, 26,000 and 44,000 after, and 53,000 and 17,000 for 0.2.1.

## Limits

- The next run of a backup checks only that the log has reached the end of that file. An old copy of the log that has the same settled history, and has moved on, would have the file replaced.
- A worker that was away for two bases has no snapshot to compare, and goes by the times of epochs. A closing epoch keeps the time of its batches, so that worker does not notice if its last snapshot lay within those positions of a lost history.
  It still takes its state from the log.
- The sequencer's cost at a million requests a second, and that of reading such a control stream at a failover, were not measured.
