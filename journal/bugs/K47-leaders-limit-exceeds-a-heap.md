# K47: a leader's `allocatedBytes` was checked against its own heap only

**How it showed.** By reading: [the page on settings](../54-settings-that-must-agree.md) lists it as not covered. Every member runs and replays requests under its leader's limits, so a legal request could fill a smaller member's heap.

**Cause.** A worker compared only its own value with its heap, at its start.

**Fix.** The leader's value is now among the settings that it logs with its roster. A worker whose heap does not hold it stops, and says how much it needs. One that is outside checks as soon as that leader
answers it, so its restarts cost the others no failover. It may still lead if no such leader is alive, so the limit can be lowered again.

**Test.** `LeadersLimitTest`.

**Cost.** If one worker is given a limit that the others cannot hold, they stop when it comes to lead.

**Not covered.** A replay keeps the limits of its batch. So lower the limit, and let a snapshot pass, before making heaps smaller.
