# A review runs generated calls across the switch

    mvn -pl tools/compiler -am test -Dtest='MisplacedKeysTest,MutatedExamples'

## The problem

A deploy was accepted, and a structure of the user's own then missed stored keys. Four rounds of rules on code ([160](160-walks.md), [161](161-walks-again.md), [226](226-orders-that-are-passed-on.md)) had not converged:
each fresh set of programs found more. Left were a choice by one bound, a list from a sorted set, a comparator that is stored only during a request, a hash code that is passed in, a new search of old data, and a caller that passes another key.

## The options

| | result |
| --- | --- |
| Refuse an edit to any comparison that meets stored data | Not built. `n < 100 ? small : large` is a business rule as often as a pivot. |
| Judge the stored data: in order under the old code, and not under the new | Not built. Where the order is a method, the review does that already. In what was left it is a few instructions, which cannot be called. A hash code that is passed in is the same under both versions. |
| Run recent requests under both versions on a snapshot | Not built. Look-ups are reads, and reads are not logged. A difference also does not say whether the edit meant it. |
| **Run generated calls under each version alone, and across the switch** | **Chosen.** It needs no state and no understanding of the code. |

## The rule

Both versions build a state in memory from the same calls, which are made up from the workflows' signatures. Then each query runs three times: old code on the old state, new on new, and new on old.
If the first two agree in every trial of that workflow and the third differs, the deploy gives an answer that neither version gives.

That alone would refuse a new counter, a new unit, a new default, and a field that `baton each` fills later, all of which the manual allows. So the two states must also hold the same values in other places,
counting only fields that are already stored. A place in a hash table is the key's hash code. A generated state that fails the key check is ignored, since the real one must pass it.

## Numbers

Each set was written before its first run, by the rule's author. No other rule refuses the edits that lose keys.

| programs | at the first run | now |
| --- | --- | --- |
| first set, 13 that lose keys: all the kinds above | 13 refused, once the trial ran at all | 13 |
| second set, 10 that lose keys | 5 refused. One more could not be judged, by a fault of its test | 9, after the seat map got a check of its bounds |
| third set, 6 that lose keys | 3 refused. One more had a seed that moved hardly any bit | 3. That Bloom filter was found with some draws of the calls, and is missed with the present ones |
| 29 ordinary edits of those sets | 2 refused. One of them did break a count | 1 |
| 231 small edits to the repository's 18 applications | none refused, but later 14, as below | none |

The one that stays refused moves a writer and its reader to another stored list. Nothing tells that from a loss. The matrices of edits and the older tests of deploys met no new refusal.

The trial took 9 to 260 ms of processor time for those applications, as a mean of each, and 550 ms at worst, on a crowded machine. A review also loads the new jar once more, which was not timed.

## What failed

- With arguments from a fixed pool, only 51 of the applications' 135 writing workflows ever committed. Taking keys from the entities that exist, and small numbers more often, made that 110.
- Comparing only the stored arguments missed a bitmap, which holds none.
- Comparing the messages of aborts missed renamed entities: `NotFound` names the key, so the workflow looked edited.
- Once more calls committed, 14 of the 231 small edits were refused. Thirteen renamed the entities of a workflow that sets things up, so a lost `AlreadyExists` no longer counts.
  The other lengthened a window of time, which a clock that stood still did not show. Time now passes in two of the four histories.
- A broad `catch` hid that the first version never ran. An `AtomicLong` then counted as a number, and its code ran outside the sandbox. The matrix of edits found that.

## What is left

It is a test, and proves nothing. It misses what no generated call reaches: a format that is validated, a sealed argument, a structure that begins at a thousand keys, timers, answers and indexes.
It misses an edit that also changes the look-up's answers, as where keys collide, and one that changes the stored values, as flags in a number do.

A list that a client sorted cannot be found by any run. If the new code scans it in the other direction, it gives the same miss on a new cluster with the same requests. The edit has changed what clients must send, and nothing stored has changed its meaning.
