# operations-10, data-12, data-19: the Java client changed values, and hid a commit

**How it showed.** A subclass arrived as its base class (operations-10), and `Savings/ann` as `Account/ann`, in arguments and in results (data-12). A
result that the client could not read threw `IllegalStateException`, like the workflow's own abort (data-19).

**Cause.** JSON has no class where the declared one is concrete, and the client never asked whether a worker would build the same value from it.

**Fix.** `Call.of` refuses what would arrive as something else. The client reads more forms of results, and throws `UnreadableResult` for the others.

A result's JSON does not show a subclass, nor the milliseconds of a `Date`. Other clients read that form, so it stays, and the reply has a further member where it matters: `details`, by JSON pointer (`ResultDetails`).
It is stored with the result, so a retry gets it too. It is there, if only empty, whenever a part's declared class has a subclass, so a reply without it is known to leave the class open.
The client then throws `UnreadableResult` if that class has a subclass in the same jar or folder. The testkit's server gives details too.

**Test.** `ClientJsonTest`, `ResultDetailsTest` and `TestServerTest`.

**Cost.** Code that 0.2.0 compiled gives no details, since its replies must replay as they were. So until the next deploy, and for the replies that it stored, such a result is unreadable even where it was of the declared class,
and a subclass in another jar is not seen. Also unreadable: a map with a key that is an entity of a subclass, an entity in a `Map.Entry`, and a result whose details would take it past 16 MB.

**More variants.** A result that is declared as a `SortedSet` or `SortedMap` was sorted again in the natural order, whatever order it had, and `-0.0` lost its sign (`ClientJsonTest`).
The first fix made any order but the natural one and its reverse unreadable, so an ordinary ranking failed though its call had committed. `ReplyOrder` now keeps the order of the reply.
A `Call` that had ended in doubt and was sent again could be told that it never ran, as after a change of tokens. Its `RequestId` now remembers (`BatonClientTest`).
