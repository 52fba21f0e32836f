# Retries with a set beside a list were judged wrongly

**Found by** an independent test of the clients' fixes, `wire-1` and `wire-5`. 0.3.0 has neither.

| how it showed | cause | fix |
| --- | --- | --- |
| The Java client passed a set and a list. The same JSON from another client got 409. | [After a conflict](restores-3-another-order-passes-for-a-retry.md) a worker tried only no array as a set, and all. | It tries every choice among the first four. |
| `pay(map.keySet(), map.values())` with the payees swapped got the first reply. | A linked set's order never counted. | It counts beside another collection of its size. |

**What is left.** With five or more such collections, of which only some were sets, a retry must mark the same ones. The choices double with each, and only a digest of the first call is kept.

**Tests.** `RetriesTest`, `ClientValuesTest`.

**Cost.** A conflict with four collections takes 17 more submissions, where it took three.
