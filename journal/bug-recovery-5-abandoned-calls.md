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

**Cost.** Under overload, patient clients also get 503s where they used to wait for up to 8 s.
