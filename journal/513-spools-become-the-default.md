# Spools become the default

```sh
mvn -pl runtime/log-node -am test -Dtest=SpoolsOnKafkaTest
mvn -pl tools/cli -am test -Dtest=CommitByMajorityTest -Dbaton.long=true
```

**The problem.** After all workers crash, nobody copies the last commits from the [spools](489-committing-at-a-majority.md) to the control stream. A replaced disk caught up without its spool, so replacing all three in turn lost an acknowledged request.
[An independent reading](results/reading-of-spools.md) showed that on real nodes. The first mend made such a node unready until a worker came, which relied on the operator, and missed a disk from a copy.

## The options

| | |
| --- | --- |
| A node without its spool is never in sync | It cannot tell that it lacks only the end. And with no worker, no disk could be replaced at all |
| The log nodes settle the tail, as a leader would | They would have to claim a generation, with a client's credentials. It needs a log that serves, so it cannot come before a node's start after a blackout, and it gives up a tail before the workers' notes have been compared |
| They append the tail to the control stream, without a claim | The same credentials and the same order, and a new kind of record |
| **A node that starts adds its peers' records to its own spool** | It needs only the files and the status port, as mending does, so it works before the broker runs. The node need not understand a record |

## The rule

It is rule 10. Before its broker starts, a log node fetches the untrimmed records of its peers' spools, and appends those whose bytes it lacks (`SpoolCopier`).
A commit is on two spools. One node starts at a time, so the other still has it, and afterwards two have it again. The node is neither in sync nor serving before that, so no way of watching it can mislead an operator.

Four things follow.

- **Offsets mean nothing after a restart.** A reader takes a spool with a new epoch from its beginning, and keeps only what is uncopied. Extra copies do no harm, since a leader adopts any manifest of the run that it finds.
- **A late answer must not count.** A answers, loses its disk and copies B, and only then does B get the manifest. So spools commit only within 500 ms of sending, and a node waits as long before it copies. A slower manifest commits in the control stream. Sealing the peers would also do, but would close every spool at each restart.
- **A peer that is down is owed.** A node may start on a voucher's word. It then copies the missing node's spool as soon as that answers, into the running broker, and is not ready while Kafka counts that node as up. That copy races with the other's start, which takes seconds, and only this case relies on `/readyz`. It takes an old disk while another node is down.
- **A cut can leave the end below the last trim,** where Kafka would drop the copies at its start. So the trim is lowered first.

Only a trusted disk can reach that point without knowing of the spools, and it copies them once its broker runs. A spool that missed a purge can hand its old input to the others, so the manual asks for another purge.

It costs each restart the transfer of about 1.5 s of input from each peer, or up to 6.5 s after a blackout.

What remains is the stated limit: two disks that are lost together take the last commits with them, if the third lacked those. That is now so for about 50 ms of every commit's life, or until a worker starts. Before, it needed a node that lagged.

## The backup's check

`UnsettledCheck` took the first unsettled position for proof of all that follow. The reading proposed to keep that for a tail that begins with a void, but a spooled batch of reads looks like one. Each batch is now judged by its own position and epoch.

## What the tests showed

| test | before | after |
| --- | --- | --- |
| Real nodes: three copies put back, and then three empty disks, in turn | the record was gone at the first | passes |
| Real nodes: an old disk while a peer is down | never got the record | passes |
| A log with only the first of two spooled manifests | the backup dropped its copy | refused |

`SpoolSimulation` now replaces disks in turn in 40% of its seeds. Each seed ends with a fenced node, a trim that checks the epoch, and a takeover with one log node gone for good. It finds a planted bug for both halves of rule 10 that are in the engine.
Chance alone did not find the late answer in 3,000 seeds, nor did a replacement beside each slow job. A tenth of the seeds now stage it.

The probe with six workers and a noisy log node, of page 489, again gave no verdict. On four cores of a disturbed host, 12% of its calls were late with no noise. So whether spools cost latency where cores are short is still open.

## The two cases of `EvictionTest`

They failed with the new default, in a log without spools: the leader's search for spools drew other random numbers. Of 100 seeds only the test's own failed, and it showed a real fault.
A minority's claim lost to a late one of a worker that was cut off from the log. The minority then waited 6 s for that winner, as a majority does that can replace it, and not its own 2 s. It now remembers how it claimed. The test is unchanged, and 300 seeds pass with either setting.
