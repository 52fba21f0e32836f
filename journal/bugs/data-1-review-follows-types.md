# data-1, data-5, data-17, data-20: the review of a deploy followed declared types

**How it showed.** An enum constant in a field of type `T` was renamed. The deploy printed nothing, and the next write killed every worker, at every start (data-1).
Six more deploys left values unreadable (data-5), a dropped field made its whole entity unreadable (data-20), and a stored subclass of `ArrayList` made every deploy be refused (data-17).

**Cause.** The review walked from the entities through the types of their fields. It stopped at type variables, at `Object` and at dropped fields, although it knew exactly which kinds had been stored.

**Fix.** `Upgrade` starts from the stored kinds, and checks each. Types are compared with the arguments of superclasses filled in. The one exception is in `DroppedValues`: a class or constant may go
if no remaining field fits it and a dropped field explains it. Should a lost constant still reach a live field, the next write aborts, where it used to stop the worker.
Each logged jar says which kinds had been stored by the end of each earlier version. Otherwise an edit made before the first such object would be held against every later deploy.
A comparator that may turn an enum constant into text counts the names as part of its order.

**Test.** `StoredValuesTest`, and `RandomDeploysTest`, which makes chains of random edits (`-Dbaton.seeds=N` for more). Three cases of `UpgradeTest` accepted a change to a comparator while pretending that it had been stored.
They now use what their application really stores.
At be368b6, with its helper `Deploys` adapted to that review, `RandomDeploysTest` fails in each of its 20 seeds: 19 read back another value or a `ClassCastException`, and one cannot be encoded.
`everyHarmlessEditIsAcceptedWhileASubclassOfACollectionIsStored` makes each kind of harmless edit in turn.

**Cost.** A class that only a dropped field held can be removed, but not changed, since its bytes are still decoded. The logged jar has a new entry, `history`.
A cluster that 0.2.0 has already stopped in this way is not mended.

**Variants.** A class that a dropped field held could be removed although a remaining field hid one too: in the other half of a map whose keys or values it held, or in a composed comparator.
The next write then could not be encoded. Now a class must stay if a remaining field can hold such a view and any version's code may have kept one (`MapViews`), and a function must stay if one can hold a comparator.
`StoredValuesTest.aClassMustStayIfARemainingFieldMayHideIt` shows it.

**An unchecked cast** could still hide one in any collection, and leaves no trace in the code. So types now only nominate what may go (`DroppedKinds`), and the state is the evidence.
`StateSearch` decodes every entity of the review's snapshot with the new code, and refuses the deploy if one of those kinds lies outside a dropped field. The old code writes on meanwhile,
so the leader searches the later deltas as it warms up (`TrailingSearch`), and the last of them before it switches. If it finds one, or more than four are left and they are over 32 MB, the old code stays and the review is repeated, three times at most.
The tests are `StoredValuesTest.anUncheckedCastHidesNoDroppedValue` and `StateSearchTest`.
Only a deploy that removes or changes such a kind pays for this. It reads the whole state on one thread, [for as long as that takes](deploy-long-reviews.md), so a cluster that writes faster than one thread reads has to keep the class.
An entity in which a dropped field and a remaining one share an object counts as using all that it holds, until a purge has stored it anew. The logged jar has a new entry, `dropped-kinds`.

**Bugs of the search.** At first the switch read all that had been written since the review, so a cluster that wrote 32 MB in those seconds refused every such deploy, after three pauses.
It read each index and each part by itself, which is thousands of round trips on a quiet cluster. And it stopped the worker if an entity's hash codes exceeded the default limits. `StateSearchTest` has each.

**More variants,** each a case of `StoredValuesTest`. A stored lambda or anonymous class could lose a supertype that its field needs, through an edit to its interface or superclass, and so could a constant in an array.
A type argument of an enclosing class, and a variable's second bound, were not compared. A `char` that one deploy made an `int`, and the next an `Object`, was read as a `Character` again in the objects that nobody had written since.
