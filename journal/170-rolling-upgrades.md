# An operator raises the cluster version

**To repeat it:** `mvn -pl tools/cli -am test -Dtest='ClusterVersionTest,RollingUpgradeTest'`.

## The problem

[Numbered fields](130-formats-that-can-grow.md) let a record grow, but no two builds had ever shared a cluster. Going through all that they would share showed three obstacles.

| shared | what would have happened | now |
| --- | --- | --- |
| the cluster version | It rose as the last worker was upgraded, so the way back closed just when the new release began to carry everything | `baton raise-version` |
| agreed settings | A worker stopped if the leader's had other names, so one new setting would have ended a rolling upgrade | A name that only one side has is skipped |
| compiled jars | A new worker refused every call to a jar of an earlier compiler, and an old worker stopped at a later one's | The deployed jar goes on running. A deploy needs the cluster version of its compiler |

## When the version rises

| option | why not, or why |
| --- | --- |
| By itself, once all expected workers support it | No time to go back |
| By itself, some days later | The way back would close while nobody is looking |
| **By one command,** as in Kafka | It can be forgotten, so `baton status` says when it is due |

The request is a plan like a deploy's. So it takes effect at a snapshot, and no new format is written while anything is left to replay. It is not stored: the worker that was asked repeats it for 20 s.

Jars of 0.2 [still run no new call](103-outdated-jars.md). For later jars that rule would mean an outage between the upgrade and the deploy, so a compiler's fixes now arrive with the next deploy.

## The test

It patches a few sources into a second release, with a new field in the roster, a hint, an agreed setting and a later compiler. Three workers and three log nodes go forward, back and forward under audited load.
In the first run no call failed in eight graceful replacements of a worker. It took 118 s on three cores.

## Not shown

- A scheduler's packets and a store's files have no tags. Their writers must go by the roster's version, and no check makes them. The second release changes neither.
- Both releases have the same Kafka, the same JDK and the same behaviour of calls.
- The load is at most 1,000 calls a second, and the pause of each change was not measured.
