# Attempts to break the review of a deploy

    mvn -pl tools/cli -am test -Dtest='EscapedOrdersTest,KeyChangesTest,LibraryOrdersTest,DeployPreviewTest'

A reader who had written none of [the rules for keys](100-escaped-hash-codes.md) or for old jars tried them on about 65 small programs, some with Guava 33 or in Kotlin.
Each stored some state and deployed an edit. If that passed, its answer was compared with that of the new code on fresh state.

## What broke

| accepted, and then wrong | the rule now |
| --- | --- |
| A flipped `compareTo` or a reordered enum under Guava's ranges, a binary search or a home-made tree | If a class's order escapes, any two of its values in one entity must compare as before. |
| A changed comparator of `binarySearch`, which is stored nowhere | The expression that gives it is in the code graph, and may not change. |
| A cached hash code behind a getter, in a `long` or an `Integer`, or filled by a subclass or by a record's constructor | A number that `hashCode` reads and `equals` does not is derived. The code that computes it is part of the hash code. |
| A stored key that begins to compute its hash code in its constructor | It counts as escaped, since no constructor runs again. |
| An entity's class that moves after its hash code was stored | An entity's hash code escapes like any other. |
| A case-blind set behind `synchronizedSet` or `newSetFromMap`, in the client | The reply names the order beneath those views too. |

Three other things were wrong. `baton deploy` said that it cannot be undone only once it was done, so it now asks for a preview first. A dry run would have read the whole state twice.
The review had the wrong name for the class of pending effects, which only made it refuse more. And a test of 15 harmless edits had been deleted with no successor. It still passed.

## The options for escaped orders

| | result |
| --- | --- |
| Note each call of `compareTo` at run time, as for hash codes | An enum's cannot be changed to note anything. A list that was sorted but not yet searched is missed, and so is all data of 0.2. |
| Refuse every edit to an escaped order | Direct calls of `compareTo` are common, so harmless edits would need a flag. |
| Try any two stored values, with no test of escape | Reordering an enum would be refused wherever an entity holds two of its constants. |
| Let the compiler find the escapes, and try the stored values of those classes | We chose it. It adds nothing to a comparison, and an edit that keeps the order passes. |

Our first version counted calls inside a comparator. Kotlin's `sortedBy` makes a generic one, so every class escaped, and an enum could not be reordered.
The search decodes each entity up to three times more if an order has escaped and changed. We did not measure that.

## What held

- Guava's hash tables, multisets, sorted sets and `MinMaxPriorityQueue`. Sets nested in records, arrays and lambdas. Kotlin's data classes, `buildSet` and `by lazy`. Guava's `BloomFilter` cannot be stored at all.
- Eight deploys on three workers with 40,000 entities under light load, five with a worker killed. In six, a conflicting key was stored while the command ran, and it was refused, naming the entity. The other two had ended by then.
- `baton dev` refused ten kinds of loss on a reload, and a missing field at its start. Three other edits reloaded.
- Twelve real folders and backups of 0.2.0 and 0.2.1, after a stop and after a kill, gave their old replies. One with `==` on strings started after the edit, with `--edited` and one `--drop`, as the messages say.
- The migration recipe works there, back, there again and to its end.
- We took out ten fixes, and a test failed for each.

We looked for a simpler rule in place of the code graph, and found none. Searching at every deploy makes a busy cluster refuse edits of workflows. Refusing every edit to a class with an escaped hash code refuses a new `toString`.

## What is left

The values are tried within one entity, and only those of the application's and libraries' classes. So a home-made tree of strings or numbers is not tried, nor is one whose nodes are entities.
A home-made table that is no `Set` or `Map` is not tried for keys that have become equal. Nothing in such data shows which values were compared.

The warning that a deploy cannot be undone misses a new comparator until one has been stored. Counting every comparator and key function would warn of each new lambda.
