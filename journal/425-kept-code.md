# 425. Waiting runs keep their code

```sh
mvn -pl tools/cli -am test -Dtest='RunDeploysTest,KotlinEditsTest,KeptRunsTest' -Dsurefire.failIfNoSpecifiedTests=false
```

## The problem

[Page 135](135-runs.md) resumed a run in the new code, at the wait of the same name. The review then had to decide whether the stored variables still meant the same, and 2,200 lines inferred that from bytecode. It stayed wrong both ways.

- A variable that became a field was dropped with no flag, so a refund was 0. A refusal's own advice led there.
- A charge that moved past a wait was made twice, which neither version does.
- kotlinc folds a test of `val seats = 3`, and leaves no mark of it.
- Renaming a variable was refused.

## Options

| option | |
| --- | --- |
| Infer more | Each case had brought a rule, and the rules brought bugs. No rule can tell what a moved charge means. |
| Keep the whole old jar for old runs | Two versions would share entities, and no fix would reach an old run. |
| Refuse every edit while a run waits | Safe, but a busy class could never change. |
| **Keep `run()` and its methods that wait, and link them with the new code** | Chosen. Only a fix inside those methods misses old runs, and [a migration](426-migrations-of-runs.md) carries that. |

## How

A version is a digest of that code, without lines or the numbers of lambdas. It is in the name of each wait's class and each lambda's, so state says where it belongs, and going back needs no code of its own. Classes from before 0.4.0 have no mark, and count as one version.

**Linking compiles again.** Splitting, gates and codecs depend on the whole program, so compiled methods cannot be moved between jars. Each jar already carried its class files. The linker copies the old methods into the new class files, and runs the compiler.

**The worker links, and not the command.** Only it knows what is stored, and a posted jar or a reload then needs nothing special. The price is a compilation in the worker's heap, for the preview and again for the deploy. The command could have fetched the old code instead, but would need a second exchange for the state, and a way to repeat it when a new wait is first stored.

**Only what a stored wait leads to is kept,** or a helper that runs before the first wait could not be removed.

**The JVM's linkage is too weak.** It accepts `List<Long>` for `List<String>`, two parameters that changed places, and a switch that javac compiled to an enum's ordinals. So the linker compares declarations, and keeps the old ones beside the code.

**Dropping a version needs the state,** since the cluster only knows which kinds were ever stored. No run enters a kept version, so one snapshot is proof. The running version is kept unseen, which spares the first edit that reading. Only if it does not link are its empty waits left out, and the search up to the switch guards them.

## Wrong guesses

- A wait without runs could simply be forgotten. But the log keeps overwritten forms, and a search that cannot decode 10,000 of them refuses. It reads as a dropped wait instead.
- Equal signatures were enough. A migration of fields can change a unit, or have the old constructor's parameters, so kept code may use neither.
- A preview could say which versions go. It reads no state.
- `CapturedTypes` was part of the inference at waits. It also guarded Kotlin's stored local classes. Those now need the function around them unchanged.

## Size

The product was meant to shrink, and has grown by a few hundred lines. Comparing declarations and moving runs took what the inference had.

## Not measured

How long the reading takes for millions of runs, and how much heap linking takes for a large application.
