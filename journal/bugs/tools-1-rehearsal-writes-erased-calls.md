# After a purge, a rehearsal wrote erased calls to disk again

**Found by** an independent test of the operator's tools, `tools-1`. It found the periodic purge and the keys by reading.

**How it showed.** Seconds after `baton purge` had ended, erased addresses lay in plain text in `baton-rehearsal`.

**Cause.** A worker keeps a sample of recent calls for rehearsals to imitate, and nothing cleared it. A periodic purge did not end a rehearsal either. A sample of keys was used for up to 150 s after its scan.

**Fix.** A purge of either kind ends the rehearsal and clears the calls, under one lock. The periodic one has its own clock, since a store that compacts by itself is never due.
To clear the keys would not do: workers are purged in turn, and one that is done would get them from the next. So a worker now gives only keys that its store still has.
The tries that purges end count together towards `rehearsalSeconds`, or a short period would keep a worker rehearsing for ever.

**Tests.** `RehearsalTest.aRehearsalAfterAPurgeDoesNotWriteAnErasedCall`, `RecentCallsTest` and `StateSamplerTest`.

**Cost.** A rehearsal just after a purge has no real calls to imitate. An answer of keys takes a read for each, of 8,192 at most. No format changes.
