# compiler-10, hostile-4: a stored value read back as another, or not at all

**How it showed.** `relativize` gave the URI `12:30`, and an entity stored it. Each later request to it cost a recovery, and if it had a pending effect, each owner died.
`id:42` read back as a URI with a scheme.

**Cause.** A URI was stored as its text, which nothing checked. A failure to decode counted as a failure of the worker.

**Fix.** `UriCodec` marks such a path, and makes it again by `relativize`. It also reads the `12:30` that 0.2.0 stored. Three more values had the fault.
An `UncheckedIOException` that its cause refers to now reads back. The `Class` of a JDK lambda, and a `Locale` that would change, are refused when they are stored.
So are a subclass of `UncheckedIOException` or `DateTimeParseException`, which read back as its parent, and an `InvocationTargetException`, which read back as its own cause.
A pattern with comments that changes its flags by a group with white space in it is stored with the flags that it began with.
An application's `AssertionError` was made again by its own constructor, which could reword the message. It now gets a blank constructor, like the application's other exceptions.

A failure to decode is now `UnreadableState`. It aborts the request with `baton.Unsupported`, and leaves the bytes alone. `EffectDeliveries` skips that sender, and `baton pending` says why.
The feed gives a line of the kind `unreadable` and goes on. An export must be whole or fail, so it names the entity and fails, unless `--allow-unreadable` lets it list such entities in a file of their own.
A purge after a deploy that dropped a field still fails and names it, since nobody can tell whether it holds such a value.

**Test.** `StorableStateTest`, `UnreadableStateTest`, `ExportTest` and `UnreadableSenderTest`.

**Cost.** A URI is parsed whenever it is written. An `id:42` that 0.2.0 stored cannot be told from the URI with that scheme, and stays one.
