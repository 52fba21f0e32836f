# An independent test of deploys

The tester wrote none of the code, and wrote new edits from the manual and then from reading the review and the compiler. Many were chosen to provoke a fault, so the counts are no rate of failure. The expected values are model-labelled. The last run of all cases was at 035bbf24.

## Cases

There were 304 cases in the testkit: 196 for fields, enums and indexes, and 108 for waiting runs. 39 are in Kotlin.

| outcome at 035bbf24 | cases |
| --- | --- |
| the expected values, with no refusal | 168 |
| a refusal that the case demanded or allowed | 106 |
| a safe refusal where the tester expected a deploy | 15 |
| accepted, with another result than expected | 13 |
| the tester's own mistake | 2 |

So the test did find accepted edits that differ. Most were fixed, and the 13 are listed under "Still so".

174 of the cases also ran at 4fa25e73 on state and runs that a jar of the 0.3.1 compiler stored. Two differed from the same case without the upgrade. One was the compiler's failure on `field++`. In the other, a subclass that begins to override `run()` did not move a run from 0.3.1: now refused.

One run used real processes, at 951c44e3: three workers and three log nodes on one host, with 12,000 accounts, an index and 180 runs. 0.3.1 stored the accounts and 60 of the runs. The cluster was stopped, upgraded, and migrated twice under a light load of 2,091 transfers. All workers were killed just after the first migration, and one after the second. Nothing checked that the sweep was still going on then. Every balance was right, each run made one charge and ended in the right version, an export and the feed equalled a new export, and a backup restored and migrated. Three earlier tries gave no verdict: two had faults in the script, and one was stopped to relieve the machine. The upgrade was not a rolling one, and `--drop-wait` was not tried.

## Finds that now give the right value or a refusal

Fields:

- Any Java constructor with `field++` or `field += 5` failed to compile, with or without a migration.
- The body of a superclass's migration was skipped for subclasses, and so was that of a migration that is the only constructor.
- A stored field became zero if `this(...)` only might assign it, or if a Kotlin default did.
- A value passed to `this(...)` was thrown away if the field had another name, or was filled by `addAll`.
- The first fix for these threw away any argument that a branch picked, as in `this(!on)`, and any constant.
- A new Kotlin property was computed from another's default, and not from its stored value.
- A constructor registered a stored object with its parent a second time.
- An `int` that was added empty, and boxed later, read as null.
- A Kotlin migration could take a nullable field as one that is not.
- In a migration, `cancelWake()` was undone and `waitingAt()` was null.
- A field that its owner's constructor sets was added as null.
- Refusals with no way forward: deleting a migration from a class with a lambda in an initialiser, and migrating a sorted set into a new field.
- Printed migrations left out a final field, a superclass's arguments and Kotlin's backquotes, and could name two parameters alike. They were read, and not compiled.

Runs:

- Kept code called a migration's constructor in place of the old one, and made a half-built entity.
- Kept code used a value in its old unit after a migration had rescaled it. Fields, accessors and constructors are now checked, and other methods are not.
- A kept switch with patterns took its default for a renamed constant.
- Kept code passed null to a Kotlin parameter that no longer takes it.
- A renamed Kotlin property was not followed, and the fix for that sent a Java getter to an unrelated method.
- A move to a wait for another type of answer, or with a null answer, stranded the run.
- A run whose condition a field's migration made true was not woken.
- A move's new deadline, its value for a constant variable, and a mistyped wait were ignored.
- A run that arrived late missed the second of two migrations, and a base class's move was skipped once a subclass overrode `run()`.
- A correct Kotlin move was refused for a missing class of the standard library.

## Still so

This table is as of 035bbf24. Since 1249d9c1 the deploy refuses the first row, and the cycle in its usual form. The tester did not try that commit.

| case | state |
| --- | --- |
| A migration that looks up a key in a `TreeMap` whose order the same deploy changes misses it, and stores a wrong value | **open, and not in the manual.** It came with a fix |
| A migration's first statement is skipped if it equals the ordinary constructor's, on the same source line | **open, and not in the manual** |
| A constructor that the migration calls reads a kept number's stored value, where the manual says that it runs as for a new object | open, minor |
| In a cycle, a part's migration reads its holder's new field as zero | in the manual |
| An edited method in a condition counts only from the run's next change | in the manual |
| A kept switch throws on a new enum constant until the run is moved | in the manual |
| A move that changes a variable called `deadline` leaves the wait's deadline | in the manual |
| Kept code does not catch an exception that a new helper throws under another superclass | follows from the manual |
| A list that a migration gives to a shared object cannot be changed | follows from the manual |
| A Kotlin move takes a `List<Int>` as a `List<String>`, and the run fails at each wake | known issue |
| A Kotlin move returns null for a variable that cannot be null, with the same result | known issue |
| A move that reuses a deleted one's number moves nothing | known issue |
| `cancel()` in a move does nothing | known issue |

The safe refusals that users may not expect include: editing an anonymous class or a local record in `run()`; making an existing helper wait; and an inner class's migration that reads its own entity's field.
