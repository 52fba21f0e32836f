# operations-10, data-12, data-19: the Java client changed values, and hid a commit

**How it showed.** A subclass arrived as its base class (operations-10), and `Savings/ann` as `Account/ann`, in arguments and in results (data-12). A
result that the client could not read threw `IllegalStateException`, like the workflow's own abort (data-19).

**Cause.** JSON has no class where the declared one is concrete, and the client never asked whether a worker would build the same value from it.

**Fix.** `Call.of` refuses what would arrive as something else. The client reads more forms of results, and throws `UnreadableResult` for the others.
That includes an entity whose declared class is concrete and has a subclass in the same jar or folder.

**Test.** `ClientJsonTest`.

**Cost.** Such a result is refused even where it was of the declared class. Naming the class in the reply would have changed stored replies, and a
form that other clients read. A subclass in another jar is not seen. A `Date` still cannot be read.
