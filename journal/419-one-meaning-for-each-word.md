# 419. One meaning for each word

`bin/test benchmarks` checks the modules and the packages' cycles.

**The problem.** A review by a newcomer found names that misled. Two packages were called `async`, in contrast to a scheduler that is gone. A host's thread was called `rehearsal`. The review of deploys lay in the module that compiled code runs on, and six words had two meanings each. Older pages of this journal use the old names.

| was | is |
| --- | --- |
| `engine.async`, `engine.cluster.async` | `engine.scheduler`, `engine.cluster.serving` |
| `AsyncMessage`, `AsyncCodec`, `AsyncContext`, `AsyncOutbox`, `AsyncPackets`, `AsyncMetrics` | `Actor...` |
| `AsyncScheduler` and `AsyncOrdering`, behind two interfaces | the classes `Scheduler` and `Ordering` |
| the other `Async...` | `Scheduler...` |
| `steps.upgrade`, `differential`, `kotlin`, and `Compatibility` | the module `runtime/review` |
| the thread `rehearsal`, and `RehearsalLane` | `host` and `slow-host`, and `HostKind` |
| a *pin* of a shared value | frozen for good (`PermanentFreezes`) |
| a *frame* on the network | `PeerMessage` |
| a snapshot's *mark*, and the undo log's | barrier, and savepoint |
| the scheduler's *stand-in* | placeholder |
| a *lane* outside a replay | `HostDriver`, `CodecThread`, `EffectQueue`, `SendLoop` |

**What stayed.** Jars name `baton.abi.journal` and `MarkWord`, and operators set `frameMicros`. HTTP/2 and Zstandard have frames of their own. `Checkpoint.marks`, the log node's `mark` and the test runner's lanes were not renamed.

**What went wrong.** Folding the interface `Ordering` into its class made a cycle, since the replay names its `CutPoint`. That is now a record of its own. The new module also had to be listed among those that `baton new` bundles, which only `NewProjectTest` noticed. No byte of any message changed: the pinned checksums are the same under the new names.
