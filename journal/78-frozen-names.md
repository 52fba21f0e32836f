# The names that can never change, and the cycles around them

**To repeat it:** `mvn -pl conformance -am test -Dtest=FrozenAbiTest`.

## The problem

A cluster's log holds compiled jars, and every later version of Baton must replay them. Those jars name about a hundred
of Baton's classes. They were spread over ten packages of `steps`, nothing said which they were, and no test would have
noticed a rename. Many had names that a stranger could not guess, and 0.2.0 was the last chance to change them.

`jdeps -v -filter:none steps/target/classes` at 646b1275 also showed 11 of the 12 packages of `steps` in one cycle. Only
`bytes` was outside it. `compiler.route` and `split` formed another, and three packages of `testkit` a third.

## Cutting the cycles

The barriers, meters and codecs run in every request, so a cut could not add a virtual call or an allocation to them.

| option | verdict |
| --- | --- |
| merge the cycle into one package | Not tried. It would have about 200 classes, and pass the test without making anything easier to read. |
| an interface at every upward edge | Not tried. `Journal.current()` and the test of a frozen mark would become virtual calls in every write. |
| move each class or method to the layer of what it needs | **Chosen.** Few edges were left that needed a type in the lower package. |

The order is now `meter`, `journal`, `codec`, `values`, `jar`, `charges`, `util`, `jdk`, `run`.

| upward edge | cut |
| --- | --- |
| everything ↔ `Context` | `Context` and `Barriers` are in `values`, above the journal and the codecs. `Journal.current()` became `Barriers.journal()`. |
| `Meter` → the charges | The counts (`meter`) and the prices (`charges`) are two packages. `ChainLengths` holds the state that `Chains` had. |
| `Cell` → `Journal` → `CompiledEntity` | The journal records a deletion, and the cell only performs it. The caller looks at a new entity's size bound. |
| `journal` → `Sizes` | The test for a value that holds no other is a class of its own, `Leaves`. |
| `codec` → `Context` | A reader needed it only to make references, and now gets `EntityStubs`. |
| `codec` → the list of stand-ins | `StandInProvider`, found once by `ServiceLoader`. Passing the list in would have reached every static user of the built-in tags. |
| `codec`, `values` → `Node`, `TrackedMap` | Two abstract classes, `MapEntry` and `EntryMap`, so that the common test stays an `instanceof` of a class. |
| `charges`, `util` → `Execution` | They needed only the call depth, which moved down into `Context`. |
| `Identity` ↔ `Views`, `Equality`, `Hashes` | They are one thing with the collections, and are in `util`. |
| `charges` → `HashSet` | The replacement for `Stream.distinct` is in `jdk`. |
| many → `Defaults`, for a name | `JdkNames`, at the bottom. |
| `Program` → `Catalogue` | `Program` has a package of its own, above `calls`. |
| records → `calls.Member` | `CompiledRecord` is generic in its member. |
| `route` → `split` | `LiveValue` is in `liveness`. |
| `Testkit` ↔ its two implementations | Merged, since their helpers would otherwise all have become public. |

This has a price. About twenty members of `Meter`, `Journal` and their helpers that were visible only in their package are
now public. Writing a record's component as JSON has one more cast. Three calls are virtual in the bytecode, though each has one
implementation at run time: the owner of a map's entry, the entries of a moved map, and the count of hops in `toArray`.
`run` moved whole, so `baton.abi` also holds the classes that implement the frozen ones, and the list below says which are which.

`bin/baton hops checkout` ran ten times on each side, in turn, on a busy host ([raw output](results/frozen-names/hops.txt)).
It shows no difference, but the noise would hide one of 10%. The hops and the bytes of the messages are the same.

| CPU for a checkout, median (range) | before, e3319204 | after, f0fe6556 |
| --- | --- | --- |
| on 1 worker | 1,892 ns (1,625 to 2,182) | 1,939 ns (1,686 to 2,889) |
| on 128 | 7,328 ns (6,209 to 8,723) | 7,064 ns (6,111 to 9,324) |

## Freezing

`conformance/src/test/resources/frozen-abi.txt` has a line for each fact that an old jar or stored state may rely on: a class, a
supertype, a member with its descriptor, a built-in tag, or a stored field of a substitute such as `AtomicInteger`.

    mvn -pl conformance -am test -Dtest=FrozenAbiTest -Dsurefire.failIfNoSpecifiedTests=false

That fails if a line stops being true, if a frozen class gains an abstract method, if compiled code names a class outside
`baton.abi` and the API, or if it names a member that is not listed. "Compiled code" is the corpus, plus every class that the compiler's own
bytecode has as a constant, since no corpus has everything. It checks linkage and tags, and not behaviour. A changed charge or
encoding needs a recorded log to catch it.

Five mistakes were planted together, and each was reported: a renamed method, two stand-ins that swapped tags, a new abstract
method, a class outside `baton.abi` in the compiler, and (by `ModuleRulesTest`) a use of `values` in `journal`.

The substitutes keep their package, `baton.library`. The compiler copies them into each jar, so only stored state names them.

The log's format went from 13 to 14, and the jar's index from 1 to 2.

## What went wrong

- The first list froze every public member of each named class. That included all of `Meter` and `Journal`, of which compiled
  code calls one method in all. For those and `Cell`, only what is called is frozen.
- The renaming missed a package name inside a regular expression, and `getPackageName()` of a `HashMap` gave `baton.abi.util`.
  `bin/baton differ` caught it, as the only difference in 241 applications.
- The engine's tests were not run before the move was merged, and `ControlLogTest` still pinned the checksums of format 13.

The substitutes for `AtomicInteger` and `AtomicLong` are still near copies, as the JDK's are. Java has no generics over primitives,
and a shared superclass would store the `int` as a `long`.

## Names

`Facts` stays, since the testkit's published API has it. So do travel, park, pin and `Journal`, which is the field's term.

| now in | old → new |
| --- | --- |
| `abi` | `Constant` → `ConstantEntity`, `Lambda` → `LoweredLambda`, `Components` → `CompiledRecord` |
| `abi.charges` | `Copies` → `IdentitySearches`, `Distinct` → `SortedStreams`, `EmptyMatches` → `RegexBacktracking`, `Flattening` → `FlatMapDepth`, `Flow` → `ControlFlow`, `NewArrays` → `ArrayGenerators`, `Work` → `JdkLoops` |
| `abi.codec` | `Shells` → `StubFactory`, `ArrayKinds` → `ArrayCodecs`, `Build` → `BuildDigest`, `BuiltIns` → `BuiltInCodecs`, `Captures` → `FunctionCaptures`, `Coded` → `Encodable`, `CodedThrowable` → `EncodableThrowable`, `ContainerKinds` → `ContainerCodecs`, `Description` → `TypeDescription`, `Dictionary` → `TypeDictionary`, `Evaluator` → `ConstantEvaluator`, `Free` → `ValueRecord`, `Initialised` → `HasInitialiser`, `Kind` → `TypeCodec`, `KindTable` → `CodecTable`, `Layout` → `ClassCodec`, `Migration` → `MigratingCodec`, `PatternKind` → `PatternCodec`, `ReferenceKind` → `ReferenceCodec`, `ScalarKinds` → `ScalarCodecs`, `Seen` → `BackReferences`, `SimpleKind` → `SimpleCodec`, `StoredKinds` → `StoredTypes`, `ThrowableKind` → `ThrowableCodec`, `Walk` → `ObjectVisitor` |
| `abi.jdk` | `Sameness` → `IdentityMethods` |
| `abi.journal` | `Additions` → `AddedValues`, `Marks` → `MarkWord`, `Part` → `ObjectPart`, `Removals` → `RemovedValues` |
| `abi.meter` | `Walks` → `TraversalBudget` |
| `abi.run` | `Arrival` → `WorkflowCallFrame`, `Boundary` → `BoundaryFrame`, `Caches` → `FieldCaches`, `Closing` → `Completion`, `Entry` → `EntryFrame`, `Finish` → `OutcomeFrame`, `Lookup` → `LookupFrame`, `Luggage` → `FrameMobility`, `Packed` → `EncodedFrames`, `Pending` → `TimersAndEffects`, `TailMark` → `TailCallFrame`, `Traces` → `StackTraces`, `Transaction` → `TransactionHeader`, `Unchecked` → `UnverifiedArguments` |
| `abi.util` | `Cursor` → `ListCursor`, `MapScan` → `MapSpliterator`, `Scan` → `SequenceSpliterator`, `Turns` → `ForEachCursor` |
| `abi.values` | `Crossing` → `ValueTransfer`, `HeldArrays` → `ArrayOwnership`, `Keeper` → `SizeAccounting`, `Moves` → `MovableArguments`, `Originals` → `BorrowedOriginals`, `Ranges` → `RangeSet`, `Showings` → `Borrows` |
| `compiler.check.reach` | `Call` → `CallTarget`, `Reach` → `Reachability`, `Site` → `CodeLocation`, `Discoveries` → `InitialiserFeedback`, `Findings` → `ViolationReporter`, `Aborts` → `RuntimeRefusals` |
| `compiler.check.sharing` | `Changes` → `Mutations`, `Effect` → `JdkEffect`, `Walk` → `ForwardPass`, `State` → `AbstractState`, `Calls` → `CalleeEffects`, `Summary` → `MethodSummary` |
| `compiler.code` | `Flow` → `MethodFlow`, `Origins` → `ReachingDefinitions` |
| `compiler.exceptions` | `SteadyExceptions` → `DeterministicExceptions`, `CheapExceptions` → `OmitStackTraces`, `QuietExceptions` → `MarkSuppressionDisabled`, `GivenCauses` → `NoteNullCauses` |
| `compiler.fuse` | `Effects` → `SideEffects` |
| `compiler.meter` | `Site` → `MeteredInstruction` |
| `compiler.state` | `Codecs` → `GenerateCodecs` |
| `compiler.values` | `FreeRecords` → `FindValueRecords`, `OfferArguments` → `MarkMovableArguments` |
| `steps.calls` | `Form` → `JsonKind`, `OpenCall` → `ResolvedCall`, `Scalars` → `ScalarConversions` |
| `steps.upgrade` | `Consent` → `AcceptedLosses`, `Succession` → `ClassMapping`, `Changes` → `DeployChanges`, `Orders` → `SortOrderDigests`, `Retirement` → `FieldRetirement` |
| `testkit` | `Cluster` → `InProcessCluster`, `Worker` → `InProcessWorker`, `Name` → `EntityName`, `Transaction` → `EncodedRequest` |
| `testkit.json` | `Types` → `DeclaredTypes`, `Scalars` → `ScalarReader` |

The words in methods and comments changed with them:

| old | new |
| --- | --- |
| show, take back | borrow, revoke |
| cross | transfer |
| kept | in the state |
| shell | stub |
| kind | codec |
| offer | movable argument |
| free record | value record |
