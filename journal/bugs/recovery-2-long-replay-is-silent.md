# recovery-2, scheduler-9: a long replay lost its connections, and got its hosts dismissed

**How it showed.** A request of ten seconds committed, and a worker was killed. The replay ended with "a message was lost" and began again, for ever.
With more long requests, each host in turn was dismissed as stuck, until one worker was left.

**Cause.** The first run rehearses a long request on another thread. The replay ran it on the thread that reads the sockets and confirms messages.
A peer's kernel drops a connection whose window stays closed for 5 s, and its `Links` suspects a worker that confirms nothing for `stuckMillis`.

**Fix.** A replay runs application code on a thread of its own (`ReplayHost`), since a rehearsal of the last generation may hold its thread for long. The engine's thread only passes messages and applies changes, a slice at a time.

A first run can also keep that thread for over 5 s, if the settings allow it. On five busy cores `benchmarks/storm.py` lost a message that way. So the kernel's limit is now never below `silenceMillis`.

On a starved machine the script's long request sometimes never committed, and the generation changed with no fault. The collector's log shows why. The first collections that promote much pause for 0.7 to 2.4 s,
nearly all of it in the kernel, which supplies the old generation's pages on first use. Later ones took under 0.3 s. Such a pause is longer than `silenceMillis`, so that worker is replaced.
It then hands its calls back with a 503, and the script does not send that one again. A copy of the script that does so saw it commit, on two cores and after such a failover. Touching the whole heap at the start would avoid the pauses, but a worker would take all its memory at once, so we have not.
One thing was wrong: a rehearsal that was still queued for its thread ran even after its generation had ended, so each change could put one more run ahead of the one that counts.
It is now skipped (`LongRequestsTest.aRehearsalThatStillWaitsForItsThreadEndsWithItsGeneration`). One that has begun still runs to its end.

**Test.** `PeerTransportTest.aPeerThatReadsNothingForAsLongAsItMayBeSilentLosesNothing`, `ReplayTest.nobodyIsDismissedWhileARequestIsReplayedForMinutes`, and `aReplayDoesNotWaitForARehearsalOfTheLastGeneration`.

**Cost.** Two changes of thread for each replayed batch.

## A host that its collector made look slow

**How it showed.** In two runs of ten, the orders of scheduler-2 went unanswered for 20 s before its kill. We have the output of one. A pause of 0.9 s cost a failover, and the leader replayed 1,120 orders in slices.
After 10 s, with about half of them done, it dismissed itself as slow, and its successor began again from the same snapshot.

**Cause.** A sole host decodes entities on its replay thread, and the collector's pauses also stop its engine thread. That thread has little to do, so it seemed held up for most of the time that it asked for, while its peers were idle and had no pauses.
Any worker in that role would look the same. The simulator shows that longer pauses also get a host suspected for its late pings (`Links.findSlow`).

**Fix.** Neither comparison counts what was measured during a replay that has ended a round within `stuckMillis` (`Generation.isReplayAdvancing`). After that they apply as before.
A worker that is silent, takes in no message, cannot reach the log or holds up a snapshot for 30 s still goes at any time.

**Test.** `ReplayTest.aWorkerThatKeepsPausingIsDismissedOnlyOnceTheReplayIsOver`, and `aReplayThatIsStuckOnAWorkerThatKeepsPausingGoesToAnother`. The second passed before too.
The script of scheduler-2 then held in three runs of three. Its longest replay took 15 s, and nobody was dismissed as slow.

**What the first version of this fix broke.** It turned off every comparison, though a collector spoils only those two. In the simulator, a replay in slices then waited 47 s for a worker 200 ms away, and not 5 s.
With two workers it waited 70 s for a hung disk, and not 12 s. So the disk, the processor and the least round trip are compared during a replay too: the successor of such a worker does better.
It also let the first comparison of pings after a replay go by only a second or two of them, so one pause of 0.5 s got a worker suspected. That comparison now waits for a whole period.
The tests are `aReplayDoesNotWaitLongForADistantWorker`, `aReplayDoesNotWaitLongForAHungDisk` and `onePauseRightAfterAReplayDismissesNobody`.

**Cost.** A worker whose thread really is starved delays a whole replay, where it went after 4 s. Rounds are the only sign of progress, so a host whose calls take over a minute in one round, and whose collector has two fifths of that time, is still dismissed.

**Why that replay was slow.** The first run finds the 160 price lists decoded in five caches, and takes about 0.06 s for an order to each. A replay has no cache, and these lists do not fit a host's budget.
So one worker decodes a map of 50,000 entries for every order: 11 to 17 ms each in that output, about half of it in the collector. The second or so since the last snapshot thus takes 17 s.
That is [the known cost of slices](recovery-1-replay-fills-the-heap.md), and it remains, as does [the failover for a long pause](large-allocations-pause-a-worker.md).
