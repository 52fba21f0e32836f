# Spools are retired

```sh
mvn -pl tools/cli -am test -Dtest=OpenSpoolsTest
mvn -pl runtime/log-node -am test -Dtest='SpoolsOnKafkaTest,SpoolRepairTest'
```

**The problem.** [Page 601](601-spools-are-off.md) only flipped a default, and the option could still lose data. No worker opens spools now. But a leader of 0.4.0 does, until its last day, so its successor must find every commit or say that it cannot.
The writer, the copier, the hand-over and their simulator are last at 24bd0272.

## One rule

Both open losses came from taking a loss back: after a copy from a peer, or after a trim. So **nothing mends a spool, and no note takes back another.** A takeover goes on only if, of each pair of listed spools, one has not restarted, or both were read and one of them shows no loss. Otherwise it waits for `baton trust-disk`.

| option | |
| --- | --- |
| Go on only with spools that have not restarted | The simplest, and needs nothing of log nodes. But every killed cluster of 0.4.0 would need an operator to open |
| Require a note of soundness from each restarted node | A node of 0.4.0 writes none, so `mended-2` would still wait |
| Keep the copier, and mend its two faults | The third repair of that kind |
| **A start notes a loss, for good. A spool that ends before its listed offset has one too** | The second sign works on a node of 0.4.0. The reader does not seal such a spool, since each try would lengthen it |

A note is needed only until a leader has listed the spool in a later epoch, and only such a leader trims it away.

**Workers of 0.4.0** know no notes, and rely on the copier, which is gone. With log nodes upgraded first, they would have lost commits where 0.4.0 did not: after two disks were replaced in turn. So the note of a loss has a value that they take for damage, and they do without that spool.
They then wait in a case where this release goes on: one lost spool beside a restarted one. Starting one new worker ends that.

## The scripts

[The independent tests' scripts](results/spools-retired.tar.gz) now begin with a cluster of 0.4.0 (`OLD_BATON`), upgrade its log nodes under load, and restart workers from this release. Their output is beside them.

| script | verdict |
| --- | --- |
| `mended-1`, `mended-3`, also in turn | The workers wait, and the controls hold. On 24bd0272, `mended-3` lost 65 requests |
| `mended-2` | It serves, and so does its control |
| `upgrade-1`, which kills a leader of 0.4.0 beside a new worker | That adopts 13 manifests, and loses nothing. The control holds |
| `spools-1`, `-2`, `-4`, `-5` | They hold. `spools-6` was not run |
| `spools-3` | Workers of 0.4.0 alone still stall. With one of them upgraded it holds |
| `mended-3` with workers of 0.4.0 | They serve nothing, and warn of nothing, so the script cannot judge |

## What is left

- A log node of 0.4.0 cuts a damaged spool off and leaves no sign, and a disk that is under 2 s old looks like a crash. No node can know of either. Each takes a second bad disk, and workers without theirs.
- Two spools that each have one bad last record count as a power loss.
- **The topic stays,** even at version 18, and `baton purge` empties it. A leader could delete it, since no leader of 0.4.0 can follow. But log nodes that go back to older disks may list the spools again, and a takeover that finds no topic has nowhere to read the operator's word. It holds at most three files of 64 MB.
- No simulator runs the takeover now. `OpenSpoolsTest` starts real nodes on the disks of a cluster of 0.4.0 that was killed with five commits in two spools.
