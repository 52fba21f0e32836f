# Survivors keep their work

```sh
bin/baton simulate schedule --aimed --seeds 3000
mvn -pl verification/conformance -am test -Dtest='SchedulerPlantedBugsTest#isCaught' -Dbaton.bugs='[Kk]ept (work|vers|batch)'
```

## The problem

[The replay is half of a failover](517-a-failover-stage-by-stage.md), and the hot host's lane sets its time, although that host has usually survived. A lane is no quicker than the host was, so it takes about 0.7 times as long as the traffic that it repeats.

**We first decided against this.** With the replay starting at the last cut, we reckoned that it would save 40 to 80 ms, and nothing for the worst victims. Then a disturbed host showed replays of 230 ms after a kill and 565 after a freeze, in spite of the cut.
Snapshots slow down just when machines do, and none is cut while a worker is silent.

## The design

Each thread of a host appends the versions that it lets out to a ring of pages, which holds two epochs. When its generation ends, the host adds its residents' last values, and offers the list of its batches.
The leader accepts an offer if the log has every one of them. That host then sends its versions to their owners, whose plans use them in place of a lane's.

It differs from the study in four ways, all of which make it smaller.

| the study | built | why |
| --- | --- | --- |
| Origins keep their batches too | Only hosts do | A standing write is made at its owner, so its bytes would have to travel back in the steady state. Those batches are spread evenly, so their lanes are short |
| A stage that refills the owners | The versions travel with a stretch's claims | Owners keep nothing until every lane is complete, so falling back needed no code of its own |
| A drain of up to 50 ms | 5 µs for each position that the awaited host's lane is longer than the victim's, and 150 ms at most | A quiet cluster does not wait, and nor does one whose hot host has died |
| Others are served during the replay | Not built | See the end |

## The rules

Each crash of `simulate schedule` is recovered twice, with a random part of the hosts' work and by a full replay, and the bytes are compared. `simulate faults` compares each generation's first snapshot with a full replay.

| without the rule | found at seed |
| --- | --- |
| Luggage that goes home is kept | 1 |
| So is a resident that is given back | 8 |
| So are the residents' last values | 8 |
| One batch that the log lacks spoils the offer | 5 |
| So does a void one | 5 |
| A later kept version beats a lane's result | 17 |
| A lane gets a new copy after a kept batch | 17 |
| It gets the version before its batch, and not the last | 71 |
| A version that was only shown to a reader is kept | **Not in 4,500 seeds,** since most such readers are never logged. `LaggingEncoderTest` has it |
| The ring must reach back to the start | Not in 400. `KeptBatchesTest` and `VersionLogTest` have it |
| Positions of another generation do not count | `KeptBatchesTest`, since that simulator offers only the last generation's work |

## The result

In simulated time, ten workers at 200,000 checkouts a second kept 8,444 of the 9,093 positions after the cut, and the wait for the hosts took 20 ms.
Four real workers on five crowded cores kept 76, 88 and 79% in three failovers, after waits of 7 to 14 ms.

## What is left

- **A dead leader commits nothing more,** so a busy host's last batches are void, and its whole lane runs again. The next leader could list those batches instead of voiding them. That changes what is committed, and needs the offers before the roster.
- **A dead hot host's lane still stops everybody.** Serving the others meanwhile needs loans to the replay in the owners, and would gain nothing for posts of 100, of which each has hot calls.
- A host that has read from a batch of the victim's that never commits loses all its work. That is rare with checkouts, and common with transfers among few accounts.
- Work is kept only while the leader coordinates the replay, and the rest fits one stretch.
