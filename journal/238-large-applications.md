# Large applications

```sh
bin/baton large --lines 6000,50000,200000
mvn -pl verification/conformance -am test -Dtest=LargeApplicationTest -Dbaton.lines=200000
```

## The problem

Twenty-five renamed copies of Kestrel, 15,275 lines, did not compile. The error, B017, told the user to shorten `ProgramSteps.newFrame`, which is generated.
We generated applications that each grow in one way (`LargeApplication`), and profiled them at 25,000 and 200,000 lines. Behind that switch lay many more limits.

## Sizes

| what grew | now | other options |
| --- | --- | --- |
| Three switches, over frames, entities and workflows. At 12 bytes a frame, 5,460 filled a method | A tree of switches, each in its own class | Several methods in one class would next fill its constant pool. Reflection would put a slower call on every hop |
| A hidden workflow for each pair of a sender and an effect: 215,000 in 328 copies of Kestrel | Two for each sender, and one for each effect that only declares the answer's type | Keeping only the pairs that the code can send would strand an effect that an earlier version sent |
| One chain of class tests for all lambdas of an interface that call entities | Chains of 100, each in its own class | An interface would take constant time, but a subclass would inherit the split form of a method that it overrides |
| The console's steps held, for each workflow, the text and diagram of all that it may call | Neither, since the console never read them | |
| A jar was limited to 16 MB, and 32 unpacked. 200,000 lines of Kestrel take 60 and 112 | 256 MB, and a sixteenth of the heap unpacked | A fixed limit that high would let one upload exhaust a small worker. The sixteenth comes from counting the copies that a review holds, and was not measured |
| Each instruction of a `run()` got an analysis frame of 65,536 slots | As many as it uses | |

The stages run on a stack of 256 MB, since several recurse along the application's calls. One rule covers them all, where a limit on depth in each would change their answers.

A user's own method or class can still outgrow the JVM. The error now has the name that was written, and not `fill$body`, and a full constant pool is no longer reported as a fault in Baton.
An entity of 6,000 one-line methods compiles, and one of 9,000 does not.

## Work that grew faster than the application

Each figure is the CPU time of that part in one profile, on cores that were shared several times over, and mostly with only the JIT's first tier. They show what dominated, and no more.

| part | lines | seconds | now |
| --- | --- | --- | --- |
| `Walks` searched all callees from each method | 25,000, deep calls | 41 | Strongly connected components: 2.5 s at 200,000 lines |
| The explanation listed every lambda anew for each `forEach` | 25,000, lambdas | 36 | Shared lists: 2.9 s at 200,000 lines |
| The explanation went from each run to all runs | 200,000, shops | 79 | One search from all workflows |
| `ValueFlow` had an edge from each call to each target | 200,000, Kestrel | 39 | One node for each virtual call's name: under 5.1 s |
| The sharing check listed all runs for each call on a run | 200,000, shops | 39 | Remembered: 3.6 s |
| Each write to a static searched all initialisers | 25,000, shops | 7 | An index: under 2.2 s at 200,000 lines |
| A review tried each field against each stored class | 25,000, Kestrel | 14 | An index of subtypes: 15 s at 200,000 lines |

`Hierarchy` also searched all classes for each type's subtypes, and forgot its answers whenever a class was generated. `Reentry` swept all methods once for each link of a chain of calls.

## At 200,000 lines

These are single runs in one JVM with 4 GB and only the JIT's first tier, on three cores that gave about one. So the seconds are several times too high, and vary with the other load.

| shape | javac, s | the stages after it, s | jar and unpacked, MB | review, s |
| --- | --- | --- | --- | --- |
| Kestrel's copies | 57 | 162, before the explanation's last fix | 60, 112 | 105 for a whole deploy, to a cluster with one worker of 4 GB |
| deep calls | 9 | 48 | 24, 52 | 13 |
| entities | 35 | 75 | 47, 85 | 42 |
| stored classes | 19 | 78 | 61, 130 | 51 |
| long methods | 9 | 74 | 2, 13 | 4 |
| methods | 8 | 127 | 74, 142 | 114 |
| lambdas | 15 | 128 | 86, 184 | not done after 178; a worker would accept this jar from a heap of 3 GB |
| shops | 31 | 273 with 6 GB; not done after 350 with 4 GB | 126, 241 | |
| workflows | 28 | stopped after 172, with its jar written and being verified | | |

## Wrong guesses

- That the switch was the fault. With it split, most shapes of 25,000 lines took longer than the 45 s that we waited.
- That 25,000 lines would show every quadratic part. Three of the largest appeared only at 200,000.

## Not measured, or still open

- No constant factor was tuned. The aims are three times javac's time, and a reload of 6,000 lines within 2 s, and [neither is met](../docs/performance.md#storage-and-the-other-features). `baton dev` still compiles everything for each edit, and a review loads the program three times.
- A call through a dispatcher tests the classes one after another, so it costs more in an application with thousands of lambdas that call entities.
- Some searches of all classes remain, for features that no shape has: static initialisers that change other classes' fields, Kotlin's lazy values, and local classes in a review.
