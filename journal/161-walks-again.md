# Searches again: fewer ordinary loops, more structures

    mvn -pl tools/compiler -am test -Dtest='OwnStructuresTest,EscapedOrdersTest'

## The problem

We gave the review of [page 160](160-walks.md) fresh programs, written after reading its rules, so the shares below are not those of real applications.

| programs | before | now |
| --- | --- | --- |
| 19 ordinary edits, as to a back-off, a checksum, an average or a filter in a recursion | 14 refused | none refused |
| 17 edits that lose a stored key | 10 accepted | none accepted |
| 21 applications of the repository | 1 had a walk, which was no search | it still has |

One of the ten had been a known issue's test, which page 160's change deleted: two values in different entities, whose `compareTo` is reversed. It was no tree, but a pivot over two leaf entities lost its key in the same way.

Before these changes, finding walks took 5 of 505 profiler samples while those applications compiled.

## The rules

| case | rule |
| --- | --- |
| `delay * 2`, `sum % 97` | A number is an index only if the comparison looks up an element. |
| `i < levels` beside `n = n.parent` | In a loop, the comparison must depend on a step. |
| `quantity > 0`, `i < parts.size()` | Both sides must vary. A constant or a size is a limit, and no key. |
| a scan that stops early | It counts if it tests order, and the application sorts that field or inserts into it at a computed place. |
| a cursor in a field | It counts if one method moves it along two different links. A queue's head has one. |
| values in different entities | The search of the state keeps the distinct values in their old natural order, and tries each new one against its two neighbours. |
| `binarySearch` of entities by their own order | It cannot be tried, so its code is compared, as a comparator's is. |

For values in different entities we also considered refusing by the code alone, which refuses an edit that keeps the order, and a sample, which misses a rare tie. Neither was built. The kept values are bounded by an
estimate of 32 MB for each version. Beyond that the deploy needs `--drop Class.compareTo`, and only if that order's code has changed.

## What failed

The first narrower rules lost three searches that page 160 had caught: `(int) (x - key) < 0`, a key named `size`, and halving over `charAt`. Only a run of further programs under both versions showed that.

Values were at first tried across entities after an edit to any of their callbacks. With 300,000 values, that refused an edit which had nothing to do with their order.

## What it costs

A loop over a sorted field that stops at the first overlap or tier is the same code as a scan for a key, so an edit to its condition needs the flag. So does a round robin that compares each load with a field.

## What is left

[Page 226](226-orders-that-are-passed-on.md) has since dealt with streams, and with lists and comparators that are passed on.

No code shows an order in a list that a client sorted, or in one choice by a bound, as `name.compareTo(pivot) < 0 ? low : high`. Counting those would refuse an edit to almost any comparison.
A scan by a stream is not followed, nor is a sorted list that is passed on twice. A comparator in one entity is not tried on the values of others, unless a walk calls it.

What is written during a deploy is searched by the leader, which compares it with other such values, and not with those of entities that stayed unchanged. [Page 227](227-one-search-to-the-switch.md) has since ended that.
