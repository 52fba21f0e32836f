# ledger-1: accepted chains were held for 30 s, and their rate collapsed

**Found by** an independent test that judges one record against the promises, `ledger-1`.

**How it showed.** Three workers accepted 63,000 chains in nine batches. Over half were held for 30 s, and got no result. In some runs only about 100 committed in a second.

**Causes.**

1. Admission timed a batch from its last turn, so its last call waited for the whole backlog. Batches took equal turns, so none that is answered as an array ended until nearly all did.
2. Requests that waited for a [cohort](../340-cohorts.md) pinned the keys of their last runs, which had changed by then. Other hosts' chains met those objects, and were struck. Each strike changed the keys of all members behind it, whose fetches then lay in further chains' way.
3. A cohort asked anew, for each member, for an object that it had just been refused.
4. An origin's window shrank to 32 whenever requests took over 400 ms, even if that was all round trips and no queue.

**Fix.** No call stays queued for over 20 s, and from 8 s on, what the rate will not reach is handed back. An overdue batch that is nearly done leads every other turn.
In a crowd, a request that waits for a cohort pins no cold object, and a member that has used its busy object waits once for a recall. The window allows 1.5 times what requests take in the narrowest one.

These are simulated seconds until the last answer, on three or four seeds. The first column has 8,000 such chains among 100,000 entities, with round trips of 20 ms. The second is the control of `knownIssueAFloodOfChainsThatCrossHotObjectsWaitsLong`, on one seed.

| | chains | flood |
| --- | --- | --- |
| 0.4.0 | 16, 89, and over 120 | 13 |
| recalls, with the pins kept | 16 to 58 | 18 |
| no pins, and no recalls | 20 to 43 | 13 |
| no pins, and a recall for any member | 9 to 13 | 27 |
| **no pins, and a recall after the busy object** | **12 to 35** | **17** |

Waiting for all of a fetch's recalls together gained nothing. Handing back from 2 s on refused half of a burst that then ended in 9 s.

**Tests.** Three in `AdmissionQueueTest`, of which one was an expected failure. In `SlowLoansTest`, `chainsThroughSeveralHotObjectsDoNotSpoilEachOthersCohorts` is new, and two expected failures now hold with their loads and limits.

**Cost.** The end of a long batch may get its 503 after 8 s, where it might have run within 30. A host's other requests wait for its cohort's recalls, as the flood shows. Where requests queue even in the narrowest window, up to about twice as many are under way.

**The second fix.** Turning spools off redrew the new test's timings, and one of its three seeds then left 529 posts unanswered for two minutes. So the collapse had only become rarer.
Hosts disputed the same cold objects, and where round trips were slow, a cohort's lease ended before its chains did. [Page 710](../710-disputed-cohorts.md) has the rules, the figures and the cost.
The test pins no setting now, and allows each seed 30 s, where it allowed a mean of 60. Two more tests have 32 hot objects on eight workers, and round trips of 150 ms.
