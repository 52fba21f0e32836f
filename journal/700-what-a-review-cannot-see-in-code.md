# 700. What a review cannot see in code

```sh
mvn -pl tools/compiler -am test -Dtest='OldMeaningsTest,MisplacedKeysTest,LargeInitialValuesTest' -Dsurefire.failIfNoSpecifiedTests=false
```

## The result of an ended run

[Page 620](620-old-values.md) left it unjudged. A run that is not `Deletable` stays for good, so "deploy once none is left" is no way forward, and the flag is true only if the unit stands.

| option | verdict |
| --- | --- |
| Tell the user to copy `result()` into a field in a migration | `result()` and the run's route would still give the old unit. |
| A move from a wait named "end" | Moves are linked into kept code, and an ended run has none. |
| **`migrateResult`, in the class's ordinary migration** | Chosen. It is one method, and the trial, the sweep and the numbers are those of any migration. |

The first rule counted every `String` that code reads. It refused a run that returns "done", in a test that had nothing to do with units. The search has the stored value at hand, so a text now counts only if it has a digit. A text that only clients see never counts, like the reply to an earlier call. Any other value does, since a client cannot tell a 25 from before the deploy from a 25 after it.

## Code that 0.4.0 kept

Its history is unknown. To presume every migration would refuse the upgrade's own deploy for runs that 0.4.0 had accepted with a flag. But 0.4.0 did judge all the code that a run could reach then. So the presumption is handed on beside the history, and counts only in a deploy in which a reachable wait loses its move.
