# An independent test of the Java client's values

The test of [the walker of values](../430-one-walker-for-values.md), on abfdc692, by someone who had not written it. The fixes are bda4294a, which nobody else has read.
A case is one new value, as an argument or as a result. A probe of its contents, order and identities is compared with the plain call's, so "exact" means as far as that probe looks.

## Counts

| | exact | refused | differs |
| --- | --- | --- | --- |
| 0.3.1: 268 cases in Java, 104 in Kotlin | 228 | 46 | 98 |
| the same, before the fixes | 304 | 64 | 4 |
| the same and 13 more in Java, after them | 339 | 45 | 1 |
| the first 372, by the new client from code that 0.3.1 compiled | 91 | 264 | 17 |

"Refused" includes two results that arrived and then threw when used: one whose lock was null, and a map's entry that was read-only. Both did so in 0.3.1.
The one that still differs is a read-only view beside its list, which arrives as a copy, as the manual says. Of the last row's 17, 16 differed with the old client too. That row repeated the old client's IDs, so what had committed gave its first reply.

- Under `baton dev`, each case also ran as a retry, a read, a watch and a batch's entry, and each result after it was stored: 2,079 outcomes before the fixes, and 2,147 after. They agreed with the single call, but for three clear refusals: two values that cannot be stored, and a watch's argument that is too long for its headers. Only one run's result was tried, and it was exact.
- Each call was repeated under its ID by the other version's client, in both directions. None got a 409.
- 326 raw replies in Java, 289 with details, were the same before and after a kill and its replay, and at each of three workers of a cluster.
- Of 23 descriptions written by hand, 17 were huge, malformed or unfitting. Each of those was refused, or left the JSON as it was, within 0.6 s on a busy host. The other six gave the first two finds.

## Finds

| find | state |
| --- | --- |
| Any caller got a private constant, with its secret and past its class's checks, by naming it and sending `{}`. Only the fields that were sent were compared | fixed |
| The second JSON of a repeated object was not read. The log had 1 and 900 where the workflow got 1 and 1, and a small call became a tree of 2^60 parts, which ran for 20 s | fixed |
| A public field of a private class counted as a public constant (by reading) | fixed |
| A result was unreadable after its commit if it repeated a part of a constant, before that constant or from deep in it. Kotlin's `STD.copy(n = 2)` beside `STD` was enough, and worked in 0.3.1 | fixed, for arguments too |
| Likewise for a part of what a record's constructor copies | fixed. In an argument the record must come first, since its constructors run only once |
| `new HashMap<>() {{ ... }}` was unreadable, because the compiler gives it a `toString` | fixed |
| An empty `EnumSet` or `EnumMap` in an `Object` was unreadable | fixed: it is an ordinary one |
| One Kotlin `ArrayDeque` became two in silence. A concurrent queue was refused | fixed. The repository's test has only the queue |
| A float such as 7.038531E-26 was rounded twice in a result, as in 0.3.1 | fixed |
| A record that copies elements without `equals` into a hash set is refused or unreadable, and worked in 0.3.1 | known issue |
| Refusals of what worked in 0.3.1 had no upgrade step: one list for two types, a getter's private list beside its owner, blocking queues, `Properties`, views with a lambda's order | steps added |
| A deploy that edits a constant's fields makes each result with it unreadable for clients that have the old class (by reading; `ClientJsonTest` asserts it) | intended, and now in the manual and the changelog |
| A `YearMonth` past 9999 is unreadable, as in 0.3.1. The testkit's server rejects a result whose key is half of a surrogate pair | open, with no test |

After the fixes, 18 cases that gave the plain call's answer in 0.3.1 are refused. Five are results: the hash set above, an anonymous `AbstractSet`, a map that evicts, a reversed deque, and Kotlin's `withDefault`.
A private constant with no secret in its fields is still given to whoever can make one like it. The manual now says that `==` is no check of access.

## The loosened rule for retries

It cannot make a true retry wrong, nor run anything twice. It hides one more mistake: `pay([ann, bob], [1, 900])` and `pay([ann, bob], [900, 1])`, marked as the client marks a hash map's `keySet()` and `values()`, count as one call.
With a reused ID, the second got the first's reply, where 0.3.1's pairing was there to give a 409. No rule tells it from a true retry by another JVM without pairing again, so it stays, and the manual says so.

## The changes to earlier tests

- `theValuesOfAMapKeepTheirOrderBesideItsKeys` was deleted, and `theOrderOfALinkedSetCountsBesideAListOfItsSize` reversed. Both follow from that rule, and the list's order is still tested.
- Three tests of what was accepted now expect a refusal, or leave the case out: defaults from a hash table, a read-only list from a hash set, and a collection with a field that never changes. The changelog has their step.
- Those that strip the description from a reply still assert all that they did. `TestServerTest` now asserts the description in place of the older details.
- One new test was weaker than the rule: `aCallerGetsAPrivateConstantOnlyIfItCouldMakeOneLikeIt` used only the honest client, and so missed the first find.
