# Two reversals of one comparator were not equal

**How it showed.** `Collections.reverseOrder(c).equals(c.reversed())` was false, and so was `naturalOrder().reversed() == reverseOrder()`. In the JDK both are true.

**Cause.** `Composed` stands in for the JDK's composed functions, which are all equal only to themselves, except a reversed comparator.

**Fix.** A reversed one compares what it reverses. A reversal of one of the JDK's two natural orders counts as the other in `==` and `equals`.
Returning that constant instead would have changed what a replayed log stores, and what a deploy finds in a constant.

**Test.** `values/reversed-comparators` in the construct suite, which `DifferentialTest` runs.

**Not bugs.** The JDK's own search of a `List.of` does not find `naturalOrder()` for `reverseOrder().reversed()`. No specification says that those two are equal.
The reversed view of an unmodifiable list, and the views of `Map.of`, may also differ from the JDK's in whether they throw for `indexOf(null)`, or for a change that changes nothing.
`Collection` marks both exceptions as optional, so either answer is Java's, and every worker gives the same.
