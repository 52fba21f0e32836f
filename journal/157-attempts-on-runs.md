# 157: attempts to break runs

A reader who had written none of [runs](135-runs.md) tried 64 small applications with `baton differ --app`, and 32 series of deploys over a stored run.

## What was wrong

| attempt | result | now |
| --- | --- | --- |
| Two overloads on the way to a wait, each with a variable `s`. A deploy stops needing the outer one | The inner method went on with the outer one's value. The second variable of a name had been told apart by a mark, so its name depended on what else was live | All such overloads are named with their parameters. Kotlin's hidden variables are all numbered, for the same reason |
| `--drop-wait` of a wait with no deadline | A `Deletable` run stayed for ever | The leader reads the state after the deploy, and has each such run woken |
| `--drop-wait` of a wait that the new code still has | A purge did not look for the dropped variables, so they stayed on disk | A purge looks whenever a wait was dropped |
| `keepFor()` that depends on `result()` | It saw no result, in both forms, so a finished order got the time of an abandoned one | The result is set first |
| `--force` on a run whose `keepFor()` throws | The cancel aborted, and the run stayed waiting | It ends, and is not deleted |
| `new Order(key(), await(...))` | B022, although a key never changes | It is made again, like a final field |
| A signalled run that is never woken, in a history that ends with a read | The serial check passed it. A run whose condition holds is due at the present time, which the read had moved | Reads count |

### When a dropped run is deleted

| option | |
| --- | --- |
| Store the deploy's time, and count from it | Exact, but the run still needs a timer, so something must still find it. |
| Leave it to the daily purge | No new work, but a `keepFor()` of minutes would take a day. |
| **The purge's search for dropped values, begun at once** | Chosen. It has no state of its own, so a new leader just repeats it. `keepFor()` begins later than the deploy, which is the safe side. |

On three workers, 1,000 runs at a dropped wait were all deleted and 1,000 at another wait all stayed, also when a worker was killed as the deploy returned.
The price is that in a cluster that has ever dropped a wait, each new leader and each deploy reads the state at once, and not at the next purge.

## What held

- **Java around a wait:** handlers that alone need a variable, try-with-resources, labelled jumps through `finally`, record patterns with guards, reused slots of each size, helpers within helpers, retries, and aliases between variables, fields, arrays and views.
- **Conditions:** streams, collectors, switches, regular expressions, views that a map caches, objects of their own, and conditions that throw.
- **Every way to change a waiting run** set its timer: inner classes, lambdas, method references, default methods, an interface that a JDK class implements, `onAnswer` and a constructor that starts it.
- **Lives:** a child that cancels its parent, a second start after an exception, answers in maps and arrays, a signal that asks, and aborted stretches that had written an index.
- **Deploys:** chains of renamings, a renaming back, a chain that is moved or split, a cancel that is pending, stored lambdas and exceptions, changed type arguments, and dropping a wait by its old and its new name.

## What stays refused

- `field += await(...)` reads the field before the wait, so it would lose what signals add meanwhile. The old value has no name either.
- Without `javac -g` only slots could name variables. A deploy would then mix them up, or have to refuse every edit. One error with its cure is better.
- An `Answer` that another entity stores is frozen, so its answer aborts. A `Lock` held across a wait aborts at `unlock()`. Both come late, but neither gives a wrong result.

## The checkout's five transactions

They are the hold, the signal, a wake that charges, the answer, and a wake that makes the order. Neither wake is idle. To save one, a stretch would have to run
in the signal's or the answer's transaction, where its failure would undo a payment's answer. So nothing was changed.
