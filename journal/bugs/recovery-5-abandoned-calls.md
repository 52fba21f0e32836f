# recovery-5: abandoned calls crowd out all answers

**How it showed.** With no fault, 48 clients that gave an attempt 4 s had none of 12,000 calls answered in two minutes.

**Cause.** The queue was bounded by a count that suits cheap calls, so under costly ones every post waited longer than its client did. Its calls then stayed in
the queue and took their turns, beside those of its next attempt.

**Fix.** `DrainRate` measures how fast batches empty the queue while it has a backlog. Once a call has waited `maxQueueMillis`, a worker refuses a post if the other
clients' turns before its last call would take longer than that. It goes on so until it has refused nothing for `queueTimeoutMillis`. No client counts for
the whole of that time, so one still cannot shut out the others. A call that has been queued for a second is dropped if its connection has closed. That is as
safe as any 503: it had not begun, and its client cannot know whether it ran.

At first many small posts together could: they took each place as it came free, so a single call was refused nearly every time. Now all posts together count for at most three
quarters of that time against a single call, and single calls likewise against a post.

**Test.** `AdmissionQueueTest`.

**Cost.** Under overload, patient clients also get 503s where they used to wait for up to 8 s. Clients that resent long posts at once then kept the workers busy refusing them,
so [those refusals now come after a pause](overload-long-waits.md#posts-that-were-shed-and-resent-at-once).

## Long reads

This stayed open until [stress-8](stress-8-resent-long-reads.md), which also renamed its test. On four cores, 300 clients each sent one read of 6 million turns, and sent it again after 2 s. None was answered in 50 s. With 4 s, 33 were at the start, and none in the next 30 s.
As writes, 285 of the same calls were answered in 50 s, since a retry finds the stored reply.

A long call leaves the admission queue at once, and waits for its rehearsal. Nothing is dropped from that second queue, so each attempt makes it longer.
`LongRequestsTest.knownIssueAbandonedReadsStillRunAndCrowdOutTheirRetries` shows that.

We tried handing back reads whose clients had gone, beginning every other job with the newest rehearsal, and shorter jobs. That passed such a test, but on real processes it answered only 16 and 27.
We did not find out why, and have left it out.
