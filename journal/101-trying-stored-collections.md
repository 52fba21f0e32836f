# A deploy tries stored collections under the new code

    mvn -pl tools/compiler -am test -Dtest='KeyChangesTest,UpgradeTest,LibraryOrdersTest'

## The problem

The review traced which code could order which field, in over 1,700 lines. It knew which classes were stored, but not which object held which. So it refused an edit to any stored function once one comparator took a function as
a parameter. And it did not look at `equals` at all: after that was made blind to case, a `HashSet` held one element twice.

## The options

| | result |
| --- | --- |
| Trace `equals` too | It refuses every edit to it, and every new component in a record. |
| Sort and merge again while decoding | It must choose which of two equal keys to lose, and cannot do it for a library's collection. |
| Try every entity at every deploy | Exact, but each deploy then reads the whole state. |
| Try every entity if code that a stored collection can reach has changed | As exact, and most deploys read nothing. |

## The choice

The search that dropped classes already had now also runs `KeyCheck`. It decodes an entity with the new code. Each set and map must find each key as itself, and each sorted collection and heap must be in order. If one is not, the old code is tried
too, and only a new fault counts. Otherwise one key that had changed inside its set would block every later deploy. A library's collection is asked through the JDK's interfaces. If it is neither a set nor a map, the comparators that it holds must sort its
elements as before, and a multiset must have as many different ones.

A collection reaches the application only through methods that override the JDK's. So the search is skipped if `CodeGraph` shows no change beneath those, for the classes that are stored, lie in a constant, or are made by such code.

We measured `baton dev` with 300,000 entities, each with a set of four records and a sorted map of four strings, while clients changed 60,000 to 100,000 entities a second. All shared four cores.

| deploy | seconds | longest call |
| --- | --- | --- |
| edits a workflow | 2.2, 2.4 | 0.21 s |
| edits `equals` harmlessly | 6.6, 7.9, 13.0 | 0.37 s |
| widens `equals`, and two such keys are stored 2.5 s into the command | refused after 11.9, naming the entity | 0.14 s |

## What failed

- We forgot that a comparator may call an entity, which the search cannot do. Both versions then throw, and the edit would have passed. For such a collection the graph decides, and any change to what its keys and its comparator run is refused.
- Every record's `equals` takes an `Object`, so at first an edit to any class asked for a search.
- Guava's `ImmutableMultiset` passed with two equal elements, since it is no `Set`.

## What is left

One thread searches, so a cluster that changes entities faster than it can decode them refuses such a deploy until it is quieter. A list that is kept sorted from outside, as in Guava's `ImmutableRangeSet`, does not show that it is. It was not tried until [later](150-attempts-on-deploys.md).
