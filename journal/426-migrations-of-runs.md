# 426. Migrations of waiting runs

```sh
mvn -pl tools/compiler -am test -Dtest=RunMigrationsTest -Dsurefire.failIfNoSpecifiedTests=false
benchmarks/faults/run.py runs
```

## The problem

With [kept code](425-kept-code.md), a bug in `run()` stays in every run that waits, and a run that loops never leaves its version.

## Decisions

| question | chosen | the other way |
| --- | --- | --- |
| Which runs move? | Those in code that was first deployed before its number. The number is in each version, and the dictionary has their order. | "All in kept code" would apply it again after the next edit. "Code with a lower number", which was built first, applied it again once it was deleted and a rollback brought it back. |
| Which variables are parameters? | All of them, or the deploy is refused. The printed migration throws until it is completed. | With any subset, a value is lost unseen, which was the first bug. |
| How does the new wait get variables? | From a record that the method returns. | The first design let it have none. Then each variable must become a field, only to mend a line. |
| When? | Before the run's next use. | At its next wake was simpler, but a getter or signal would see a field that the migration had yet to fill. |
| A run that reaches the wait later? | It moves as it arrives, and the new condition is tested in the same transaction. | If the old condition were tested first, the code behind it would stay bound, and the bug with it. |
| Two migrations for one wait? | Refused while a run may need both. | At first the lowest moved it, and the later fix was skipped unseen. A chain needs every version between, whether or not a run waits there. |

## What it cannot do

kotlinc folds a test of a variable whose value it knows, so a migration's value could miss that test. Finding those tests is the inference that was deleted. So a migration may not set a Kotlin variable that holds one constant at the wait. The same constant from two assignments is not recognised.

A cast shows no type arguments, so an answer that has them does not go along by itself. The migration takes and returns it, and so states its type.
