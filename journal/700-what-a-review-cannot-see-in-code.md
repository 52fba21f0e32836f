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

An independent test then read "25" through an interface, and from a later deploy. To delete the search for readers, and count every text with a digit, was tried. It refused 15 of the 16 stories of `ReleaseStoriesTest`, whose runs return "edition 2", and would refuse any that returns an order's ID. So the search follows interfaces, and a text that is just a number always counts. A later reader of "$25" is open.

## Code that 0.4.0 kept

Its history is unknown. To presume every migration would refuse the upgrade's own deploy for runs that 0.4.0 had accepted with a flag. But 0.4.0 did judge all the code that a run could reach then. So the presumption is handed on beside the history, and counts only in a deploy in which a reachable wait loses its move.

## Stored keys

[Generated calls](385-generated-calls-across-a-deploy.md) miss whatever made-up arguments do not reach.

| option | verdict |
| --- | --- |
| Look each stored key up under both versions, and refuse a difference | Not built. A new price or rule differs in just the same way. Only a state that the new code has built shows what the edit meant. |
| Do so inside the search of the state | Not built. Every edited deploy would read all of the state, and a busy cluster would outrun it. |
| **The same trial, with a sample's keys as arguments, and then with the sample as its start** | Chosen. The three facts stand. |

A stored key may be an argument with a prefix, so texts are cut at punctuation, and grouped by format. Each history draws mostly from one format. The sample has the eight largest entities of each class, of up to 256 kB, among 8 MB of parts from all over the snapshot.

| programs, all by the rule's author | before | now |
| --- | --- | --- |
| 6 that lose keys behind a check of format, a large number or a large set | 0 refused | 6 |
| a sealed key, nested maps, a Bloom filter | 0 | 3 |
| counters that keys share; flags in a number | 0 | 0 |
| 4 ordinary edits to the first kind, and the earlier ordinary ones | 1 | the same 1 |
| 232 small edits to the repository's applications, over a generated state | not run | 0 |

For those applications the further histories took about 0.1 s at the median, and 1.7 s at worst, on a crowded machine.

**What failed.**

- The first 200 values of an entity all came from its first field. They are now spread.
- A longer window of time was refused once small states were compared. More histories, and then other paces, changed nothing at all. The cause was that the workflow which opens tenants had used up its overruns for good, so no later history had a tenant.
- Shared counters gave 53 misses and 51 differences, and the Bloom filter 58 and 1. No ratio tells the counters from an edit that was meant. Flags in a number change the stored values, exactly as a new unit does, which the manual allows. Both stay open.
