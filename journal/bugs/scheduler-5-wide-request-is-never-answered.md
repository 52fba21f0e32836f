# scheduler-5, hostile-5: a request over many entities got a 503 for ever

**How it showed.** A report over 20,000 documents of 2 kB, on an idle cluster, got 159 503s in a minute and no other answer. Once entities counted by their decoded size
([recovery-1](recovery-1-replay-fills-the-heap.md)), a report over 1,000 seat maps no longer killed workers, and did the same.

**Cause.** A rehearsal whose entities passed `budgetBytes` ended with no result, and its request was handed back as if the worker were busy.

**Fix.** Such a request aborts with `baton.LimitExceeded`, and a message that gives the limit.

- The abort goes through a batch like any result. So it takes the request's ID, or finds that another attempt has. A 413 could have been false, since another attempt may yet commit.
- The limit is a worker's memory, which a replay cannot count on. So the log keeps the error beside the call, and a replay gives it again without running the call.
- Only a rehearsal with reservations may decide it. At first a plain one did, which reads each entity at another time. So a request that checks two totals, and makes a large report
  only if they differ, aborted although they never differ. With reservations, all that it read is still so at its position. That also makes sure that an aborted wake was due.
- A second reading found the same with the time: a request that is large only before a closing time was aborted after it. The abort now holds only at the time and position that the request has read, like any other result.
- It also found requests that were never answered. If the first of a turn searched too much, and that abort was set aside, those that had been rehearsed behind it were dropped. Such an abort is now the only result of its turn.
- A wake or an effect's answer aborts too, even if another worker is larger, since only its entity's owner submits it. As the contract has it, the timer stays due and is retried, but now with the reason in `baton pending` and the feed.
- Entities that were fetched on a wrong guess are dropped first, and do not count.
- If another worker has a budget that is over a quarter larger, the answer is still a 503, since a retry there may commit.
- The console's tracer, which runs an aborted request again, now counts entities as decoded too.

**Test.** `OversizedRequestsTest`, `AbortTracerTest`, `LargeEntitiesTest.overdueRequestsBehindSuchAnAbortAreAnswered`, and `BatchPartTest.andItsImposedErrors`.

**Tests that were changed,** and checked by someone else. `SerialRun` and `SeededRun` no longer tolerate a wake that is handed back, which is stricter.
`ScheduleCampaignTest` went from 150 seeds of races to 500, after none of the 150 met an oversized request. No answer was wrong: the test was, for resting on an event that rare.
0.2.0 meets 8 in the first 500 seeds, and this version met 14 in 1,500 others. The old seeds are among the new, and no assertion has changed.

**Cost.** A new form of logged call, which 0.2.0 cannot read, and a byte or two in each worker's header of a batch. More memory does not help an ID that has aborted.
Such a request is rehearsed twice, and writers of its entities wait for the second time.
