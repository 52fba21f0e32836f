# A deploy compares the code that steers a search

    mvn -pl tools/compiler -am test -Dtest='OwnStructuresTest,EscapedOrdersTest'

## The problem

[Three kinds of deploy](150-attempts-on-deploys.md#what-is-left) were accepted, and then missed a stored key. They changed how keys compare in a home-made tree of strings or numbers, in a tree of entities,
or in a table that is no `Set` or `Map`. Stored data does not show which values were compared, but the code does.

## The options

| | result |
| --- | --- |
| Try all strings and numbers of an entity | There is nothing to run them through: the comparison is a `<` in the middle of a method. |
| Try values across entities | The search would have to keep values of the whole state, and it still misses strings and numbers. |
| Refuse any edit to a method that walks a tree | It refuses a new counter or check there, and any edit to a workflow with a loop over links. |
| Refuse an edit to the slice of that method which chooses the way | We chose it. It reads no state, and costs nothing at run time. |

Only the last was built.

## The choice

A *step* reads a link, or halves, doubles or wraps an index, and its result feeds the next step, through a loop or a recursion. `Slicer` finds all on which the steps depend, by data or by branches. If that slice
compares something that it reads, it is a *walk*, and joins the code graph. A deploy that replaces a walk of stored nodes needs `--drop Class.search`. A generic walk of the application's own values in one entity
leaves their order to the trial that it already had, so an edit that keeps that order still passes.

Tables needed no new idea. If the application tests a class for equality outside a set or map, and its `equals` has changed, the same values in each entity must be equal as before.

The test has 25 structures in different styles. In each, the edit is refused, a harmless edit of the same method passes, and with consent the edit does give the wrong answer.

## What failed

- We first sliced from the steps alone. A record pattern reads both links before it chooses one, so the choice was not in the slice. Now all that carries a step to the recursive call counts.
- Escaped orders were collected when the jar was written, after passes had rewritten the calls. A direct call of `equals` was missed for that reason.
- Of five searches that Kotlin 2.4 compiled, two were missed: one by `generateSequence`, and `binarySearch` with a function. `Stream.iterate` hid a loop in the same way. Each now has a test in Java.

## What it costs

Code that differs and means the same is refused, as for hash codes. A climb up a chain of managers until one has a high enough limit is the same code as a search of a sorted linked list, so an edit to that
comparison needs the flag too. A walk that calls a `Comparator` depends on every stored comparator and key function that cannot be tried, since we do not know which one it holds.

## What is left

[Page 161](161-walks-again.md) has since dealt with most of this.

A scan of a sorted list from one end, which stops at the first larger element, is the same code as any loop that stops at some element. Counting it would refuse edits to most loops over stored lists.
A walk that keeps its place in a field is missed too, since a slice follows only variables, stacks and queues. Following fields would make each queue's `head = head.next` a walk.

A new search over data that older code ordered otherwise is accepted. So is a change to what a caller passes as the key, as it is for a `TreeMap`.
