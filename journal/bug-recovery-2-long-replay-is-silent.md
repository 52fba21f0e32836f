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
