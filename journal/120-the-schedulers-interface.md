# One interface for the scheduler

**To repeat it:** `mvn -pl benchmarks -am test -Dtest=ModuleRulesTest`, and `bin/baton simulate faults --seeds 2000`.

## The problem

Twenty files of the engine and the server imported the scheduler's packages, even the ports. `Generation` implemented its 18 callbacks, and `Message`
had eight records about its batches. A second scheduler could not have stood beside it, and deleting it would have meant editing all of those.

## The options

| option | for | against |
| --- | --- | --- |
| The caller pulls one `Ready` value after each event, with messages in it, as in etcd's Raft | No callbacks at all | The round scheduler sends a batch's input before its huddle runs, so that the append overlaps it. Holding messages until the event ends would change its speed. The timers' index must also be observed before the first batch runs |
| Keep the callbacks, and only move them | The least change | They name rounds and batches, which the next scheduler lacks |
| **Messages leave at once through `MemberChannel`. Everything else comes out as `Ready` values, on one channel** | Seven small records, none of which knows how requests are batched | The caller acts inside the scheduler's call |

We built only the third. `Scheduler` is each member's side, and `Ordering` the leader's. The scheduler picks the position of a cut, and reports the position below which
all is committed, so batches may commit in any order. What any scheduler needs moved beneath it, to `engine.run`, `engine.batch` and `engine.cluster.admission`.

## What we saw

2,000 seeds of each simulator passed. On 450 seeds with faults, 184 of 186 counters agreed within a tenth, or within 8, before and after. The other two count rare events, and frames of other sizes shift the seeds.
The [async scheduler](121-the-async-scheduler.md) then fitted behind the interface with no change to it. The async actors inside it do use the first option.

We expected `StepExecutor` and the stand-ins to belong to the old scheduler. They do not: a slot's value (`ValueSlot`) had only been mixed with one batch's claims.

To delete the round scheduler, delete `engine.schedule`, `engine.grid`, `engine.cluster.batching` and `simulator.batch`, its branch of `Schedulers`, its components of `Tuning` and `BatchSettings`, and its tests and `study`.
First move out what the judges share: `BatchSimulator`'s records `Logged`, `Answer` and `Result`, `RandomTuning` and `CrashExposure`.
