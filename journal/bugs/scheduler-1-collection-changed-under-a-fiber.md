# scheduler-1, scheduler-1b: a collection is changed while a transaction waits inside it

**How it showed.** An order book in a `PriorityQueue` whose comparator calls entities lost acknowledged bids under concurrent calls, and a replay
then stopped every worker. A `LinkedHashMap` whose values' `equals` calls entities got a broken ring, and encoding it filled the heap.

**Cause.** A call to another worker beneath a collection's method parks the Java stack in a fiber. Reconnaissance let other transactions change that
collection meanwhile. The method then went on with a stale index or node, and wrote where the journal had no entry, so undo did not give the collection back.

**Fix.** When a transaction parks a fiber, every object that it has entered on that worker is marked. A marked object is closed once it has been written
and has more than one visitor: nobody enters it or resumes in it for the rest of that reconnaissance. They run in the huddle, as their conflict required anyway.
This knows nothing of collections, so it covers the application's own too. Frames that are not fibers need no such rule. They wait between two writes of
compiled code, each with its barrier, and a re-entrant call could do there all that another transaction can.

As a second guard, `Sequence` checks its bounds before it journals, and `Map.replace` leaves alone a node that `equals` has removed.

**Test.** `simulate schedule --callbacks` and `simulate faults --callbacks` run `schedule/Exchange.java`, whose stored collections call entities from
`compare`, `equals` and `hashCode`. `ScheduleCampaignTest` and `FaultCampaignTest` run their first seeds, and [both simulations fail on 0.2.0](../97-attempts-to-break-the-fixes.md#the-judges-would-now-have-found-them). `ClosedObjectsTest` checks the scheduler's rule by itself, and `ChangedByCallbackTest` the second guard.

**Cost.** A transaction that is stopped has not found all its keys, so it is deferred more often. Programs without fibers are not affected.
In `benchmarks/rounds-and-deferrals.txt` only the mix `social` moved: from 9 batches and 175 rounds to 11 and 300, with 229 misses for 164.
