# A newcomer follows a checkout, and adds a command

**To repeat it:** There is no command for the reading. `bin/baton status` is the feature that was added.

## The question

Can an engineer who has never seen Baton find their way with its documents alone? One read the README, the architecture, the
glossary, the operations page and CONTRIBUTING at 7b097bbf, followed a checkout through the code, and added a feature.

The reading went from `HttpRouter` through `CallRoutes`, `WorkerBackend`, `Worker`, `AdmissionQueue`, `BatchQueue`, `Scheduler`,
`BatchRun`, `Outcomes`, `InputAppender` and `Sequencer`, and back. Of `HttpConnection`, `Reconnaissance`, `StepExecutor`, `StepRunner`
and `Messages` it took only the class comments. It did not open the planner, the huddle, the compiler or Kafka's client, so this page says nothing about them.

## What helped

Each class that was looked up from the walk-through existed under that name. The table in `BatchPhase` made `BatchRun` readable at once, and the
package comments of `batching` and `schedule` gave the right order of reading.

## What got in the way

| where | what | now |
| --- | --- | --- |
| the walk-through | "One that does not fit is only looked up" followed a sentence about a `CallGroup`, and read as being about size. It means a call that matches no workflow. | reworded |
| | It said "the keeper of its request ID". The glossary's keeper is something else, a host with a cached loan. | names `RequestDeduplicator` |
| | A manifest or a delta "counts" was defined nowhere. | says committed |
| | It named the `Backend` interface and not `WorkerBackend`, where the thread changes. It did not say how the leader learns that a batch is wanted, or how a reply gets from `BatchQueue` to the socket. | each hand-over and message is named |
| | It listed Steps before Schedule, though the scheduler calls the steps, and did not say through what. | one step, with `StepExecutor` |
| | It had the calls logged after the run. Most are handed over while the huddles run, so `planned` and the two parts were a surprise. | corrected |
| the glossary | "Settled" is all over `BatchQueue` and `Sequencer`, and was in neither the glossary nor the architecture. | defined in both |
| | One failure took the generation from 0 to 2699, which looked like a bug. Only a package comment said that the number is an offset. | in the glossary |
| `Blobs.readFiled` | Nothing is called "filed" any more. | `readPayloads`, with a comment |
| CONTRIBUTING | "Where things go" had no row for a command, an admin route or a message between workers. | three rows |
| operations | It did not say that `cluster up` takes a thousand ports, which only the contract and `--help` did. The first cluster took ports that were not meant for it. | said where the command is introduced |

Left as they are: `Jobs.insist` (retry until it succeeds) and `BatchQueue.go` cannot be guessed, though their comments explain them. "Part" means
a `BatchPart`, an `InputPart` or the joined parts of a group, within a few lines of `InputAppender`.

## The feature: `baton status`

The operations page says to take down one log node at a time and wait, but no command said when a cluster on several hosts had caught up.
`baton cluster status` sees only the processes of `cluster up`. A standby's lag was a metric of each worker, so it took a scrape of all of them.

[`baton status`](../docs/monitoring.md#status) reads the existing status route. The report that workers already send each other while somebody watches
now carries the lag. That changes a message between workers, so the protocol's version went from 4 to 5. Nothing logged or stored changed, and nothing was added to the path of a request.

Counting the partitions without a current standby was the other option. It would need a new query of the local store on the engine thread, where the lag is a gauge that exists.

It was tried on three workers and three log nodes at 1,500 checkouts a second, while a log node was killed and a worker was killed and wiped
([output and commands](results/status/under-faults.txt)). The first run showed two mistakes in the draft:

- Both survivors lacked 51 snapshots as standbys, and the verdict did not mention it. Now a lag above five snapshots fails. Five is a guess: a healthy cluster showed 0 at this low rate, and nothing was measured at a high one.
- With all log nodes dead it printed "down, 12 of 12 in sync", since nobody was left to update the count. Now a node that is down shows none.

Each has a test, and the second run, with the same faults and seed, gave the right verdict all six times. Both runs passed the audit, with no request unanswered.

It does not know how many workers there should be, so a cluster that has lost one and recovered shows no problem.
