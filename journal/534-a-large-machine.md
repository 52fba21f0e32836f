# One command for a large machine

```sh
benchmarks/processes.sh 8 0 --scale 0.05 --bulk 100 --rate 213000,450000 --seconds 15
```

## The problem

A worker has one engine thread, so it uses about four cores. On a larger machine an operator had to start several by hand, and give each its ports, its folder and its share of the heap.

| option | verdict |
| --- | --- |
| Several shards in one process | About 3,000 changed lines. A sale gets no cheaper, and one collection or one full heap stops the whole machine |
| Several processes on one HTTP port, by `SO_REUSEPORT` | Readiness, draining, resting, metrics and `baton leave` each belong to one process, and the kernel would choose which one answers. A client with few connections would load only some |
| **Several processes on consecutive ports, under a supervisor** | Each is a worker like any other, so nothing in the cluster changes. Standbys already avoid their owner's machine |

## Choices

- **It is a flag, and not the default.** Until now the manual said to start several workers by hand on a large host. If each of those commands divided the machine, they would take each other's ports. A container with no limit on its cores also sees all of its host's.
- **Process 0 has the name and the folder that were given,** so a lone worker's store goes on. That folder also remembers which tokens it was served with, and a new one does not. So the supervisor checks it before it starts any process.
- **Each process is started by `bin/baton` with the operator's own arguments** and its number, and works out its own ports. So the supervisor knows no other flag.
- **A process halts when the pipe from its supervisor closes.** Otherwise a killed command would leave orphans that hold its ports and folders, and its restart would fail for ever.
- **A process that fails is restarted alone,** since stopping the others would turn one failure into a machine's. A wrong flag must not loop, so the command fails once every process has refused to start.

## Growing for a sale

```sh
benchmarks/processes.sh 3 3 --scale 0.002 --rate 2000 --seconds 55 --warmup 5
```

The engine needed no change: workers that start together join in one plan, and those that are told to leave together go in one. In that run, on four cores, three workers joined three and left again in one generation each way. No call was refused, the longest gap in answers was 0.23 s, and the audit passed. Its clients used only the first three.

Two things stood in the way, both in `deploy/`. The script removed pods one at a time, which copied some partitions several times. And the manual had `--expect-workers` follow the number of pods, which changed their template and so replaced them all. It is now the fewest that the operator runs. The script was tested only against a stand-in for `kubectl`.
