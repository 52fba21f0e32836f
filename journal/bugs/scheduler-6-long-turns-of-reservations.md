# scheduler-6, scheduler-7: a queue of long requests holds the clock, or a hot object

**How it showed.** Thirty runaway wakes stopped every other timer for 13 s. Sixty long reads of an event made its sales wait 26 s.

**Cause.** A worker that has the reservations rehearses up to 256 overdue requests in a row. That was bounded in fetches and bytes, but not in work, and all that
while the objects stay reserved and, if one reads the time, the clock stands.

**Fix.** No further request starts in a turn after `maxRepeatedTurns` in all. The reservations are released, the clock goes on, and the rest wait for the next turn.
The other lane likewise gives its results after that many, and not only when all its rehearsals have ended.

**Test.** `LongRequestsTest`.

**Cost.** A few more batches for a queue of long requests. One long request still holds the clock and its objects for its own length.
