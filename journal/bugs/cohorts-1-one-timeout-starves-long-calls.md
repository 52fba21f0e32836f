# cohorts-1: one timeout starves later long calls

**Found by** an independent test of the scheduler's fixes, `cohorts-1`. [The fix for stress-8](stress-8-resent-long-reads.md) caused it, so no release has it.

**How it showed.** Eight clients each sent one long call at a time, and waited about 2 s at most. Then another client's post ran into the limit of 30 s.
From then on some of the eight always waited nearly 30 s, though that client had gone.

**Cause.** [The queue of heavy requests](../341-heavy-requests-wait-at-their-origins.md) gave newcomers every turn, until the next in line had outlasted the last client that gave up.
It remembered that client for as long as it had any request. A few clients that came straight back were always the newcomers.

**Fix.** A client that gives up affects only the next turn. While many do, newcomers still get the turns. Afterwards the line has every other one again.
The longest wait fell to 1.7 s, and `stress-8` still answered all 150 clients in three runs of three.

We did not let the memory expire after a time. Clients that are held for that time give up too, which would renew it.

**Test.** `HeavyQueueTest`. Without the fix a patient client waited for 303 runs.

**Cost.** None measured. No format changes.
