# True retries got a 409, and a wrapped cause kept an address

**Found by** an independent test of the fixes to replies and retries, `echo-1` to `-4`. The first three came with [the first call's terms](../635-the-first-calls-terms.md), and no release had them.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A restarted client's retry with a constant got a 409 | The digest had a name that the JVM knew only from an earlier result | Only names within the value's own top-level class count | only its script |
| So did one with two read-only wrappers of one size | Any set and collection of one nest passed for a map's views | Only classes within a map's class are paired, and none beneath a set or a map | `ClientValuesTest.twoReadOnlyWrappersAreNoViewsOfOneMap` |
| So did one with a set for a list, across the upgrade's deploy | The running jar's digests turned the earlier jar's guesses off | The jar that reads the call decides | `RetriesTest.soAreTheyForARetryThatGivesDigests` |
| A stored cause of a date's failure stopped every replay, in 0.4.0 too | Only a failed cast was reworded as a cause | Every cause is | `WrappedCausesTest` |

**Cost.** A false 409 invites a new ID and a second payment, and a missed one needs the caller's mistake. So two more mistakes go unnoticed: swapped values of a read-only map, and two constants of another class that have the same JSON. The first has a test that is expected to fail, which an assertion of the earlier fix became.
