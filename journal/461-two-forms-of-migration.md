# Two forms of migration, and no inference

```sh
mvn -pl tools/compiler -am test -Dtest='MigrationsTest,KotlinMigrationsTest,RunDeploysTest,RunMigrationsTest' -Dsurefire.failIfNoSpecifiedTests=false
mvn -pl tools/cli -am test -Dtest=SweepTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

[A migration was a constructor](420-migrations.md), which also runs what new objects need. So Baton had to decide which of its writes give way to the stored values, and where its initialisers end.
Three rounds of rules for that each left a silent wrong value, and [an independent test](results/test-of-deploys.md) found most of them.

| option | verdict |
| --- | --- |
| Refuse shared code that assigns a field which stays | Every initialiser does, so the end of the initialisers must still be guessed from line numbers. |
| Only constructors, which keep nothing | No inference. But an entity must pass on every field, and one with `final Instant opened = Request.time()` cannot be migrated at all. |
| Only methods | No inference. But a record's fields cannot be assigned. |
| **Both** | Chosen. A method changes the stored object and runs no constructor. A constructor makes it anew, and nothing is put back. Each means what it means in plain Java. |

`ArgumentFlow` and `SharedPart` are deleted, with the search for the body's start. In a method, a new field gets its value by the rule and the code that apply without a migration.
The price is that a field which the method must assign cannot be `final` until the method is deleted. Two checks catch what an author forgets: an unused parameter, and a superclass's migration that is not called.

Any assignment used to satisfy the review, so with `int b = a * 2` the migration `b += 1` stored 1. Now Java's rule of definite assignment applies to such a field (`DefiniteAssignment`).
It follows the object into calls, and goes by the class hierarchy for reads. So it also refuses an early read of that field in another object, which a plain assignment at the top answers.

## Cycles

The old check compared the fields that a migration may read with those that a holder's migration fills. It missed objects of the same class, siblings, and fields that stay but change.
A wider static check would refuse any doubly linked list. So a barrier now refuses any use of a field of an object that awaits its migration.
The first version found the writes in the undo log. That missed `cart.fee = 0`, since the object was still blank, and a write that changes nothing is not logged.
The barrier is only in classes that have a migration, and not in entities, which a part's migration cannot enter. It costs two loads and a type test. That was not timed.

## Kept code

Only fields, accessors and constructors were checked, so `total()` gave an old run mills for cents. Now kept code may not reach a field that a new, computing migration uses, through any method.
That also refuses harmless migrations, and moving every run is a high price for those. So `--drop Class.oldMeaning` takes the author's word, as the flags for keys do.

## Migrations of runs

| was | is |
| --- | --- |
| Kotlin casts every number to `Number`, so an answer went along from `Long` to `Int` | The conversion after the cast counts as the type. An answer that is handed on must have it too. |
| Kotlin records no type arguments or nullability of variables | Such a variable is taken as `List<*>`, and cannot be set. It becomes a property. Checking the stored elements would have covered neither empty lists nor runs that arrive later. |
| A number that was used again moved nothing | It is refused. An earlier jar that comes back looks the same, and is now refused too, until its migration is deleted or renumbered. |
| `cancel()` did nothing | It works in a move. In a migration of fields it is refused, as are `start()` and `refuseCancel()`, which were ignored too. |

Nothing checks the type arguments *inside* an answer that a migration hands on, such as `Answer<List<Long>>`. Those are the author's word, as in an unchecked cast.

## The sweep

It read the base and the deltas from the oldest on, and rewrote an entity for each old version. It now reads from the latest on, and remembers 32 MB of keys.
In `SweepTest`, 200 entities with 8 versions each took 1,655 positions before, and now take fewer than 400. A worker stops sweeping once another leads, which has no test of its own.

## A list of names was inference too

An independent tester then found silent wrong values in a sorted collection whose order the same deploy changed. The review let a migration use one up, if it called only methods that seemed to copy, by their names.
`old.merge(S, 10, Integer::sum)` missed its key and stored 10 where plain Java gives 11. So did `put`, `add`, `PriorityQueue.poll`, `Objects.equals`, and every migration of runs, which had no such guard.

| option | verdict |
| --- | --- |
| Also refuse if the collection's size has changed | Built first. It mends `merge` and `add`, but not `poll`, `equals` or runs. |
| Hand the migration that collection sorted anew | It needs a rule for keys that become equal, and for keys that are still to be migrated. Not built. |
| Always refuse | Chosen. It deletes the list of names. A new order now takes two deploys, by way of a list. |

That rule judged each collection after the migrations, so one that had been searched and then emptied or refilled still passed. The review now also keeps the keys in their stored order, and judges those.
