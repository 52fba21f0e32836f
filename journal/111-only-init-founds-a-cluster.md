# Only `init` founds a cluster

```sh
mvn -pl verification/simulator -am test -Dtest=WitnessTest
```

**The problem.** A worker with `--app` founded a cluster on any empty log. With empty worker disks, a mistyped `--topic` or log volumes that failed to mount gave an empty cluster, which sold the same seat again.
Three guards had grown around that: `resumeOnly`, a note in `cluster up`'s folder that it had served, and objections that workers wrote into empty logs. Each needed something to have survived, or a flag that was off by default.

**The choice.** Nothing in an empty log says whether it is new, so the operator says it, once. `Founding` writes the records that a restore ends with: a claim, and then one append with the code and the empty snapshot.
So there is no new record, a founding that is interrupted leaves an empty log, and of two at once the fencing rule picks one. The three guards went, as did a worker's start code.

**`cluster up` and `dev`** stay one command. `dev` founds if its store holds no state. `cluster up` marks a folder that it finds unused, and removes the mark once the log holds a cluster.

| tried | why not |
| --- | --- |
| No mark: found only in the command that makes the folder | A first start that fails on a flag could not be run again. |
| No founding after `--log-only` | `up --log-only` and then `up` worked before, and a test relies on it. |
| The mark in the cluster's folder | After `--log-only` and `baton init` it would outlive the log. So it lies in the first log node's folder. |

A new folder with `--log` and a mistyped topic still founds a cluster, if it has the first worker. Hosts with `--first-worker` above 0 never do.

**A surprise.** Two simulated tests failed once founding drew other random numbers. Their fixture counted a retry as unanswered before the client had sent it, which fails 22 of 199 seeds on 0.2.1 too.
[Later attempts](154-attempts-on-the-log.md) narrowed that, and ended founding after `--log-only`.
