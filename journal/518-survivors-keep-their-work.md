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

On the quiet host, ten rehearsed workers at 213,000 a second had these five faults in turn, each once (4930fea88). All times are milliseconds.

| victim | positions after the start, and kept | wait for hosts | replay | the gap | the longest wait | the p99 of each second, from the one before |
| --- | --- | --- | --- | --- | --- | --- |
| an ordinary worker | 54,365; 51,398 | 13 | 179 | 260 | 1,130 | 59; 672, 212, 99, 97 |
| one that froze | 94,369; 92,835 | 8 | 179 | 300 | 2,228 | 54; 1,655, 1,139, 721, 293 |
| an ordinary worker | 47,385; 44,944 | 16 | 104 | 180 | 815 | 44; 578, 156, 73, 69 |
| the hot host, in a cluster that was already slow | 57,518; 41,986 | 2 | 288 | 440 | 1,835 | 161; 1,028, 901, 387, 76 |
| the leader | 15,387; 0 | 1 | 160 | 360 | 1,180 | 127; 856, 375, 67, 113 |

[The build before](517-a-failover-stage-by-stage.md#with-the-cut-before-the-hosts-kept-their-work) had replays of 242 and 598 for a kill and a freeze, and gaps of 310 and 730. It lacked other changes too, so only the replay's gain is this page's.

**The targets are missed.** The p99 of every kill but one stayed under a second, but the longest wait did so in only one of four. The p99 was back within 1.5 times after 2 s for the leader, and nearly so for one ordinary worker. No run kept the other calls under 0.3 s.

The steady cost, in one run each with and without it:

| | without | with |
| --- | --- | --- |
| µs a sale at 213,000, and of that the hosts' | 90.6, 18.7 | 89.3, 18.6 |
| the peak, in sales a second | 314,000 | 319,000 |
| µs a sale there: hosts, encoders, collector | 14.6, 3.7, 1.3 | 14.4, 4.7, 2.0 |

That build dropped an outdated epoch's pages together, and used only one of them again, which may explain the collector's share. It now uses them all. That was not timed.

## What is left

- **The backlog is now most of the wait.** A gap of 180 ms gave a p99 of 578. A new generation's origins must find the busy objects again, and its hosts must fetch and decode them. Nine workers then have only a third or so to spare.
  After the freeze the backlog took 1.6 s, and 25,000 calls were sent again.
- **Handing over takes 100 to 180 ms,** though 95% is kept. One thread sorts the hot host's versions by owner, and each owner then indexes and stores its share, with nothing beside it. We have no split of that time at this rate.
- **A dead leader commits nothing more,** so a busy host's last batches are void, and its whole lane runs again. The next leader could list those batches instead of voiding them. That changes what is committed, and needs the offers before the roster.
- **A dead hot host's lane still stops everybody.** Serving the others meanwhile needs loans to the replay in the owners, and would gain nothing for posts of 100, of which each has hot calls.
- A host that has read from a batch of the victim's that never commits loses all its work. That is rare with checkouts, and common with transfers among few accounts.
- Work is kept only while the leader coordinates the replay, and the rest fits one stretch.
