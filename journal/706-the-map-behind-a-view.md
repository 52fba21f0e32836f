# The map behind a view, and two retries that stay wrong

## Views

[Page 635](635-the-first-calls-terms.md) paired a set and a collection if their classes and sizes fitted one map. That missed a copy of the keys and a read-only map, and refused a true retry with the views of two maps. The public methods of the two cases give the same answers, so no better guess exists.

| option | why |
| --- | --- |
| Let the order of `values()` count | Every retry from another JVM with a `Map.of` would get a 409. |
| Compare the buckets that a spliterator splits by | It is a guess again, and says nothing of `Map.of`. |
| Refuse such calls | They are ordinary code. |
| **Read the view's field** | Chosen, and the only one built. It is exact, and the guess is gone. |

A view is paired with the other view of its map, or else with a copy of that in the map's order. The digest is of the two places and the entries.
Our first form had no places, and took a copy in any order. An independent test, `retries-of-views`, swapped two maps unnoticed, and got a 409 for the same bytes. It also wants a 409 for a fixed list of the keys beside the `values()` of one map in two orders. That stays a retry, since it is what the same code sends from two JVMs.
The price is `sun.misc.Unsafe`, unless `java.util` is open. Java 24 and later print one warning, and only in a process that passes a view or a wrapper beside another collection of its size. A JVM that forbids it sends no such digest, as in 0.4.0.
A set that is no view may still come in any order, so a copy of the keys in a set is not paired with a copy of the values.

## A reply of 0.4.0 after a replay: no fix

0.4.0 put a class loader's address in some aborts, and logged only a sum of hashes. Once its process has died, the words exist only at the client. `UnsteadyLogTest` has such a log.
Before version 18 a worker of 0.4.0 may have to replay a new worker's batch, so a description can be neither logged nor changed. The upgrade's deploy ends that.

## A user's dated ID: open

The stored ID is a UUIDv7 with 74 bits of a public hash, so a call token can take it first. We worked through these, and built none.

| option | why not |
| --- | --- |
| A reserved form, or a keyed hash, from the upgrade on | The retry of an earlier call would get a new ID, and run twice. |
| The same, for IDs that are dated after a logged moment | An ID may be dated ahead, and nothing records how far. That trades a refusal for a second payment. |
| The same, with a look-up of the old form first | Every user's call would take two batches, for good. |
| The user's call takes the record over | Two calls would run with one `Request.id()`, on which keys of runs and effects rest. |
| A second, keyed ID where a token has the first | It is sound, and the one to try. But a record must then say who made it, and calls, look-ups and runs must each follow that. |

The call that loses is refused with a 409 and has no effect. It takes a call token and the ID's 74 bits before it is sent, which the clients draw at random.
