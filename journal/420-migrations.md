# Migrations instead of inference

```sh
mvn -pl tools/compiler -am test -Dtest='MigrationsTest,KotlinMigrationsTest,NewFieldsTest' -Dsurefire.failIfNoSpecifiedTests=false
mvn -pl tools/cli -am test -Dtest=MigrationUnderLoadTest -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

A deploy sliced constructors to infer what a new field should be in stored objects. Of 36 edits that were chosen to provoke that, 23 were accepted and left stored objects unlike new ones. Four rounds of further rules had not converged. The way out of a refusal, `--leave-empty`, itself gave a wrong value.

So stored state now goes on unchanged, or through a migration that the user wrote. A trial of that rule, before it was built, found that 112 of the 812 deploys that the compiler's tests accepted would need a migration.

## Where a migration runs

| option | for | against |
| --- | --- | --- |
| At the switch, over all the state | no old object is left | the cluster stops for as long as that takes |
| As a step of the first request that uses the entity | that request's meter pays | a read must write, or convert without storing. Exports, the feed, effects, digests and scouts each need their own way. Whether a request passes a limit depends on who came first |
| **While decoding, as a pure function of the bytes, with its own meter** | every reader gets the same object, with no code of its own | nobody is charged, so the limits are fixed. An entity that is only read is migrated each time that it is decoded |

The last was built; the others were only reasoned about. The plan had said "never in the decoder", for fear of unmetered code there. `Migrator` has an execution of its own, with no host and no request, and gives bytes, which are then decoded as usual. So marks, sizes and frozen names come from the code that every other entity uses. It costs a second decoding and an encoding, until the sweep. That was not timed.

The deploy's trial is the same function, and the search of the state already goes on up to the switch. So a migration that passed cannot fail later.

## What a constructor means

An object must exist before its migration, since others refer to it, perhaps in a cycle. So the compiler copies the constructor, and those that it calls, into methods that run on a blank object.

The first plan was to run the constructor, and then put back each field that stays, unless a parameter names it. Working through examples showed three silent losses:

- A field that is named only to be read loses its value.
- The body sees zero in a field that stays, and what it assigns to one is overwritten.
- `final Instant opened = Request.time()` throws in every constructor, and in Kotlin no constructor can avoid it.

So the stored values go in *between* what new objects run too and the migration's own body. The boundary is the call of `this(...)`, or else where the constructor first differs from the class's others. The initialiser of a field that stays is skipped, unless shared code reads that field and could change it. Then that code gets a fresh value, so `Arrays.fill(seats, -1)` cannot wipe stored seats.
An independent tester then found silent losses in the first version of this, all where the shared part's result was replaced, or stood, by a field's name alone. So `SharedPart` now follows the data. What is made of constants gives way to the stored value. What is made of parameters stands if it is plainly assigned to a field that is a parameter, and is otherwise refused. The journal catches shared code that changes another stored object, as `parent.children.add(this)` does. A migration may neither call another nor be the only constructor, since its body could then not be told from shared code.
That missed branches: `this(!on)` compiles to a choice between two constants, and was thrown away. Telling constants from choices was itself the guess. Now every argument counts as a choice, and so does all code under a condition that depends on one. A choice stands or is refused. Only a zero, null or empty text that no field takes as it is still gives way, since a Kotlin migration must pass the primary constructor something. The price is that a Kotlin migration can no longer leave out the argument for a property that stays.

Parts are migrated before their holders. The order of reading would not do, since the reader puts off whatever lies over 32 deep, so `OldObjects` notes the graph.

## What the simple rule costs

A new collection needs a migration if its class's construction may reach code that reads it. At first every constructor counted for every class. That refused `long notes = 7` in a purse, because a ticket's constructor called the method that counts them. Now another class's constructor counts only from where it makes such an object. The first version also followed `toString`, `equals` and `hashCode`, and every lambda that a constructor makes. It refused a new list in a Kotlin data class, whose `toString` reads it. Those three methods are now left out, and so is a lambda that is only put in a field. A comparator that a constructor makes still counts, so the Java matrix now keeps its own in a static.
18 cells of the Kotlin matrix, with loops, branches or blocks in their initialisers, went from accepted to refused.

A library's class cannot be given a migration. Its new field is refused, with `--drop` as the way on.
