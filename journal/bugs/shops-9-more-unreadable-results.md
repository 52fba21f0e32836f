# One new entry made a whole map unreadable

**Found by** an independent comparison of the clients with 0.3.0, `shops-9` and `shops-10`.

**How it showed.** A deploy added an entry with a new enum constant to a `Map<String, Object>`, and running Java clients got `UnreadableResult`. 0.3.0 read that map.
In both releases, Kotlin's `Either<L, Nothing>` was unreadable, and so was an enum that implements a sealed interface.

**Cause.** The client required every class and constant that a reply names. Jackson cannot specialise a type through a raw supertype. And a text where an interface is declared was always taken for an entity.

**Fix.** An open part whose class or constant the client lacks keeps its JSON form, since no Java value would be right. With `returning`, so does any open part that cannot be read. A subclass with a raw supertype is read as its bare class. A constant is looked for among the enums that a sealed interface permits.

**What is left.** No detail names an enum where an interface is declared. So it stays unreadable if the interface is not sealed, or if two of its enums have that name. `ClientJsonTest.knownIssueAConstantThatTwoEnumsOfAnInterfaceHaveIsUnreadable` shows it.

**Tests.** In `ClientJsonTest`: `anOpenPartThatTheClientsClassesLackKeepsItsJsonForm`, `soDoesAnyUnreadableOneInATypeThatTheCallerChose`, `anEnumOfASealedInterfaceIsFoundByItsConstant` and `aSubclassMayHaveARawSupertype`.

**Cost.** Nothing.
