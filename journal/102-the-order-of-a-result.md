# A reply names the order of a sorted result

    mvn -pl sdk/client,tools/compiler -am test -Dtest='ClientJsonTest,ResultDetailsTest'

## The problem

JSON has a sorted set's keys, but not its comparator. The Java client took keys that happened to ascend for the natural order, so a case-blind set of `ann` and `bob` did not contain `ANN`. A priority queue always got the natural order.

## The options

| | result |
| --- | --- |
| Send the comparator | It is code, and may need entities. |
| Throw for every absent key | The commonest result, a set in natural order, would lose `contains` and `headSet`. |
| Name the order in the reply's details, and throw only if it has no name | A few bytes for each sorted collection. |

## The choice

The details name the natural order, its reverse and `String.CASE_INSENSITIVE_ORDER`, and call the rest `other`. With that, the client knows the places of the keys that it was given, and throws for any other.

We first meant to leave alone a result that is declared as a plain `Set` or `Map`. But a case-blind set gives the same wrong answer there. So its order is named too, unless its keys are strings, whole numbers or enum constants in
natural order or its reverse, where a hash table finds the same. The price is that `get` of an absent key now throws on a map with a comparator of the application's, even one that agrees with `equals`.

Jars of 0.2 name no order, since their replies must replay as they were.
