# Filling standbys from their owners

**To repeat it:** `bin/baton bench --workers 6 --scale 0.01 --bulk 100 --rate 15000 --seconds 25 --warmup 30 --fault kill:worker@8 --up-flag=--worker-memory=1000 --dir DIR`, and read the lines `restored from` in the workers' output.

## The problem

[On 16 machines](267-the-stages-of-a-pause.md#on-16-machines) new standbys took 20 to 80 s after a kill. Meanwhile the p99 stayed at 1.1 s, and a second failure stopped all sales for 10 s.

A delta has a chunk for each owner and standby, of some tens of kilobytes at that load. A new standby needs a few chunks of every delta. Each cost it a fetch of 512 kB, and Kafka's consumer then fetched as much again unasked.
Reading scattered chunks of a real log moved **252 MB to deliver 7.3**. So 15 workers, with 193 snapshots and two places in each, took about 6 GB from three log nodes.

That sum is computed, since nobody recorded the log nodes' traffic. It fits the run's waits: a commit took 85 ms, where a calm stretch had 37, and running was no slower. That is probably why the backlog of the pause never cleared.

## The options

| | taken from the log nodes, computed | |
| --- | --- | --- |
| Pace the reads | 6 GB | It would protect the p99, but leave partitions with one copy for minutes |
| Fetch only what is wanted | 3 GB | Kafka sends whole batches, and a batch is an owner's whole delta. A batch for each chunk would need twelve times the syncs |
| Give a worker's partitions to one standby | 1.3 GB | That standby's load would double at a failover |
| **Copy from the owners' disks** | none | 0.2 GB over the workers' own links. It also grows with the state, and not with its history |

## The design

A fill is a base that goes to a peer. The owner scans its disk while it applies deltas, so the parts are exact only with those deltas on top. Each part names a snapshot that the owner held before it read the part.
The receiver writes the part, and then the deltas up to that snapshot, which it gets as any standby does. So a long fill needs no more memory than a short one.
The watermark is written only at the end, so a crash leaves nothing that is believed.

One scan serves everybody who asked that owner. Nothing is sent twice: after 3 s without progress, the receiver turns to the log. A fill outlasts a generation if its source still owns the partitions.

The log has no digest of a partition's state, so a fill is not checked against it. It rests on the store's checksums, as a base does.

A worker keeps the partitions that it no longer needs. So at a second failure, a new standby often has an old copy, and our first version brought that up to date from the log, at the old cost.
`OutdatedCopies` now erases a copy whose deltas would take more bytes than a fill.

## The result

One audited run each, with the whole cluster and its driver on five cores of a busy host. They lacked processors and not bandwidth, so they show little about machines.

| | from the log | from the owners |
| --- | --- | --- |
| from `caught up` until the last standby was whole | 11.2 s | 4.6 s |
| bytes that each standby wanted, without the fetches' excess | 10 to 15 MB | 4.0 MB |
| a joiner with an empty disk, while idle | 1.5 s and 38 MB | 1.3 s and 14 MB |

The first run also had the longer backlog, before any standby was fetched, so not all of that gain is the fill's.

A scan costs about 0.15 µs for a key that it passes over, and 0.7 µs for one that it packs. With a billion objects on 16 workers, an owner passes 125 million keys and packs 9 million, which is about a minute at half a core.
**That was not run.**

## How it was checked

`FillSimulation` runs two real stores whose keys change, with lost and repeated messages, crashes, old disks and changes of owner. It catches the nine bugs under `FILLS` in `async-bugs.txt`.

In 5,200 seeds of `bin/baton simulate faults`, 80,000 fills began, 559 fell back on the log, and a crash followed a scan 994 times before the next snapshot.
Seed 2091 failed, because the disks were audited while a fill was still waiting after lost messages. It finished a moment later, with the right keys.
The simulator had taken a second without writes for the end of all copying. It now also waits until no standby reports a lag, within the same 45 s.

## Wrong guesses

- **That a fill must not apply deltas beyond its parts.** A planted bug showed that it may, since they are applied again. That rule is gone.
- **That the simulation would miss no rule.** It passes when a scan goes on while its partitions are erased. The receiver usually gives up first, since its watermark is then too old. We kept that guard, with no planted bug.
- **That expanding other partitions' blocks is most of a scan.** `journal/prototypes/scan-by-index.patch` skips them by the index. On a store of 63 MB, the best times of three runs for a tenth of its partitions fell
  from 250, 271 and 234 ms to 158, 159 and 233. For all partitions they went from 773, 788 and 745 to 811, 764 and 912. That was too little for a change to what bases rest on.
