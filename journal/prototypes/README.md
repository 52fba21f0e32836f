# The prototypes of the async scheduler

[The async scheduler](../121-the-async-scheduler.md) was built from these three. They are kept as they were measured, and are no part of the build. Where their pages say "today", they mean release 0.2.1.

| | what it is | what Baton took from it |
| --- | --- | --- |
| [gather](gather/README.md) | Whole calls and objects travel, and a sequencer gives out positions. | The order and the commit |
| [overlap](overlap/README.md) | Continuations scout, and a batch is a number that rises every 2 ms. | Travelling continuations, and the handling of dense traffic |
| [protocol](protocol/README.md) | An abstract model of the two together, with crashes and snapshots | Its rules, as assertions and planted bugs |

The first two run compiled applications over TCP, with a wait of 10 ms for a log. [machines.txt](machines.txt) has both on 8 to 32 machines.
They need the jars of 0.2.1:

```sh
git worktree add ../baton-0.2.1 85fa863e && ../baton-0.2.1/bin/baton --version
BATON_LIB=../baton-0.2.1/target/lib KESTREL=../baton-0.2.1/examples/kestrel/src/main/java \
  journal/prototypes/gather/run-local.sh 3 --workload checkout --warmup 12 --seconds 5
```

[model](model/Model.java) came later. It [runs the real actors in simulated time](../244-why-hot-events-collapsed.md), and needs the jars of the commit that last changed it.

[log-engines](log-engines/README.md) compares Kafka, BookKeeper and Ratis beside a slow or dead node, and has the model of [the spools](../489-committing-at-a-majority.md).
