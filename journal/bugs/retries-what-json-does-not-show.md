# Another call passed for a retry, and a retry for another call

**Found by** [an independent test of the client's values](../results/test-of-client-values.md#the-loosened-rule-for-retries), and `ClientValuesTest`.

**How it showed.** On `baton dev` with the Java client, both of 0.4.0, under a reused ID:

- `pay(map.keySet(), map.values())` with `{ann: 900, bob: 1}` got the reply of `{ann: 1, bob: 900}`, and never ran. 0.3.1 gave a 409.
- `bill(line, copy)` got the 100 of `bill(line, line)`, where it would have given 50.
- A true retry in plain JSON got a 409, since only the fifth of its collections had been a set.

**Cause.** An ID's record had one hash, which had to be equal for every kind of client. So it could hold nothing that only some clients say. Which arrays had been sets was guessed, for at most four.

**Fix.** [The record keeps what the first call said beyond its JSON](../635-the-first-calls-terms.md), and a retry must not contradict that.
The first version passed its unit tests and failed on real processes after an upgrade: a conflict is read again by the jar before, which dropped the digests. The running jar now decides whether they count.

**Tests.** `ClientValuesTest`, `RetryTermsTest`, `RetriesTest`, and `test_a_retry_is_told_from_another_call_by_every_worker_and_after_a_replay` on real processes.

**Cost.** A Java client's call with any object or collection has 14 bytes more on the wire, 3 in the log and 11 in its record, and more if it is not plain. Its hash is taken of a copy. Any call with a declared `Collection` is walked once more for its record, which grows by 3 bytes and a bit for each array up to the last set. None of that was timed.
Such a call no longer keeps its body until it is answered, and its conflict takes no look-up and no further submissions, unless there has been a deploy. The formats go by compiler version 4.

**What is left.** The client cannot see which map a view is of, so two rare cases stay [known issues](../../docs/known-issues.md). An ID that an older jar has used is compared as before. A call from a client that sends no digests is compared by its JSON alone.
