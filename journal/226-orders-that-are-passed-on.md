# Following a sorted list, and a comparator, to wherever they are used

    mvn -pl tools/compiler -am test -Dtest='PassedOrdersTest,OwnStructuresTest,EscapedOrdersTest'

## The problem

[Page 161](161-walks-again.md#what-is-left) left two ways for a deploy to be accepted and then miss a key, although the code showed the order. The review followed a sorted list for one call from its field,
and it tried a stored comparator only on the values of the same entity. We wrote 33 programs of those kinds before changing anything. Each edit was accepted, and each answer then turned wrong.

| programs | wrong before | wrong now | by |
| --- | --- | --- | --- |
| a sorted list that passes through calls, results, fields, records, lambdas, maps or copies | 23 | 0 | `ValueFlow` |
| a stored comparator of the application's values | 7 | 0 | `SharedComparators` |
| a comparator of `binarySearch` that is for numbers, or is only passed on | 3 | 0 | `SearchOrders` |

## Sorted lists

| option | result |
| --- | --- |
| Follow calls until nothing new is found | It marks whole methods, so a loop over another argument counts. It misses results, fields and a helper that sorts. |
| Merge all places that may hold the same list | A helper that takes a sorted and an unsorted list makes both sorted. |
| A directed value-flow graph, and its closure | We chose it, and built only this. |

A sort in place flows backwards to wherever the list came from, but not through a copy. Then the list flows forwards, through copies too. It counts from where it is stored: a field, a lambda's capture, or a variable of a run.
Each fact has the number of containers around the list, so a map of sorted lists differs from a sorted list of lists. A library's code is not read: its erased types say which operands are elements.

Six programs that loop over an unsorted list near a sorted one are still free to change. The 5 examples and the 13 applications of the mixes have no search under the new rule, so it bars no edit of theirs.

## Comparators

| option | result |
| --- | --- |
| Refuse any edit to a stored comparator that the application calls | It refuses edits that keep the order, which pass today. |
| Read the state twice, first for the comparators | The state changes meanwhile, and a new comparator would need a third reading. |
| Keep the distinct values and changed comparators, and try each newcomer on the others | We chose it, and built only this. |

Two count as the same only if they are alike in every field. Within one entity, one comparator had stood for all of the same classes, which missed an edit to one of two modes.
What is kept is bounded by an estimate of 32 MB for each version, beside that for natural orders, and each class may always take 1 MB. Beyond that a deploy is refused, but only if a changed comparator takes values that were left out.

Strings and numbers are not tried. So a `binarySearch` whose comparator comes from a field depends on the code of every stored comparator of those, as a walk does.

## A second round

Of ten further programs, nine were still accepted and wrong. None is now.

| programs | rule |
| --- | --- |
| 3 streams | `takeWhile`, `dropWhile`, and a `filter` before `findFirst`, are scans if their list is sorted and their test compares two keys by order. |
| 1 list that a loop copies, and 1 behind `at(i)` | Such a loop is a copy, and such a helper is a lookup. |
| 1 pivot, with a stored comparator of numbers | A call of a comparator from a field is a search. |
| 3 comparators in a record, or made from a key function elsewhere | The same graph follows functions. All code that makes a part of a search's comparator is compared, unless a stored class may hold it (`ComparatorSources`). |

One of those showed that a search by `new ByName()` had not depended on that class's `compare`.

## What failed

- With one bound for all classes, 35 MB of one class barred an edit to the comparator of another, which had three values.
- A map's entry is a container of its own, and an array parameter is read with no call. The first graph missed both.
- A search by a stored comparator at first depended on every function of strings, even a workflow's `map(s -> ...)`. Now only those count that are stored or lie in a constant.
- A `compareTo` that calls a stored comparator at first counted as a search, although its collection can be tried. Two older tests showed that.

## What it costs

The graph does not tell two calls of one helper apart. If a helper returns its argument and is once given a sorted list, all its results count as sorted, and an edit to a scan of one needs the flag.
A changed comparator that throws on another entity's values needs it too. We did not measure the time of the graph or of the trial.
An edit to `filter(s -> s.free >= wanted).findFirst()` on a sorted list needs the flag, as the same loop does. Kotlin's names for such scans are in the rule, but no Kotlin program was tried.

## A comparator that only looked stored

The graph knows fields by their class. So a comparator counted as stored if it was put in a temporary object of a class of which others are stored. Nothing then compared it, and the deploy gave a wrong answer.

| option | result |
| --- | --- |
| Compare the code of all that may be stored | It refuses every edit to a stored comparator that keeps its order. |
| Ask whether the comparator's own class was ever stored | It misses a temporary comparator that differs from the stored one in a field. |
| It counts as stored only if every way to the search leads through an entity, or through an object that is assigned to one as it is made | We chose it, and built only this. |

That costs one case in the tests. If a helper builds a tree around a comparator, an edit that keeps that comparator's order now needs the flag.

## What is left

A list that came sorted from a client or a sorted set still shows no order, nor does one choice by a bound with `<`.
A comparator that a request puts in an entity, uses and takes out again still counts as stored.
