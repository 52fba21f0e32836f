# Attempts to break the rules for values and text

**To repeat what was found:** `bin/baton differ values/entries`, and `LibrariesTest`, `StringIdentityTest`, `PlainTestkitTest`, `HandWrittenFilesTest` and `ClonedCachesTest`.

A second reader tried other inputs on the rules of pages 106 to 108 and 115 to 117. Programs ran in every mode of the testkit, beside the uncompiled classes.

## What broke

| attempt | result | now |
| --- | --- | --- |
| 25 kinds of stored object, changed by a request that aborts | `Testkit.plain` was wrong for 11. A map's view came back empty, a reversed one in the other order, and a comparator or a composed function kept its change. | It checks every container after the undo, and replays if one differs or if it met an object of the JDK that it cannot look into. |
| 35 kinds of cache, each in 16 patterns of passing | No wrong answer. But Kotlin's `lazy` and Guava's `memoize` aborted on every copy, and in a read. So did the hash code of Commons Lang's `Range`, which reads its field twice, and the views of Kotlin's `buildMap`. | They are filled as caches are. |
| Entries of 9 maps, through 6 views, taken in 8 ways and passed in 10 | The JDK's `EnumMap` puts copies into an array, so `new ArrayList<>(map.entrySet())` is a snapshot. Baton's followed the map. | It copies, also through a view. An entry of a constant's view may be stored again, as in 0.2.1. |
| `==` on strings in 17 shapes | The exemptions went by name. `withdraw` passed for a wither, and any `equal` or `compare` for a test of equality. A pattern's variable made a harmless shortcut an error. | A wither must return a copy of its own fields, and the user's own methods prove nothing. |
| Headings in a token file | `prod2` and a date were passwords. | Beside a token that is harder to guess, a line of words and numbers is refused. |
| Kafka's settings beside a plug-in | A misspelt `security.protocol`, or Spring's name for it, left TLS off. | A name within two edits of one of Kafka's is refused, and so is that prefix. |
| Paths | `minio1:9000/backups` passed for a name with a time of day, and so for a local folder. | Only two digits of minutes may follow the colon. |

## The choices

**Undo.** Replaying after every abort is exact, but quadratic, and the simulators use the plain testkit as their judge. One more restorer for each class is what had not converged. So the undo stays, and has to show that it was exact.
An entity that holds a lock, an exception or one of the JDK's lambdas now costs a replay at each abort. 200 seeds of the scheduler took 17.8 s, against 17.9 s on 0.2.1, in one run each.

**Lazy values.** A getter's shape does not prove that it fills only once, and reading the sense of its first test would be one more analysis. So after filling a copy it calls itself again, and aborts if that writes, uses an entity or gives another object.

**Tokens.** A least length for all tokens stops every cluster that has a short one. Comparing the lines of one file stops only a rotation from a weak token to a strong one, which must then be made in one step.

## What held

- 265 seeds of the scheduler, with strikes, retries and crashes, on shops that fill nested lazy values through copies, abort, and pass on the entries of views. Each equalled the serial run.
- About 95 spellings of times, UUIDs, numbers and keys. None was read as another value, except that `-0.0` becomes `0.0`, and a `TreeMap` of decimals keeps one of `1.0` and `1.00`.
- By reading only: the IDs of stored locks, marks, transient fields, the address that a worker listens on, and the console's request IDs.
- Eleven of the earlier fixes were taken out together, one line each. For each, its own tests failed.
- 55 of 58 cases of common libraries still agree with Java, Lombok's withers among them.

## What is left

[Page 153](153-unknown-caches-of-clones.md) has since fixed the empty cache, the reversed map, the testkit's arguments, `-0.0` and the merged keys.

- **The clone of an object that is frozen for good has an empty cache.** Java's has the value if anything ever asked for it, and nothing records that. Refusing the clone refuses every prototype that is a constant.
  Keeping the doubt for one request, until the cache is cleared, still refuses a correct program that stores the clone or changes an unrelated field. Refusing only classes that never clear is one more guess, and misses those that sometimes do.
  An exact rule needs a stored field beside each cache, which refers to the clone's source. None of these was built. The case needs a program whose cache is stale in Java.
- A cache whose method clones its own object aborts on a second copy, since the clone first gives that copy its notes, and so calls the method again. Skipping the note would give the clone a cache that Java's lacks.
- A lazy value that is frozen for good, a cache of type `long`, and `ImmutableMap.asMultimap` on a copy still abort.
- The ends of a reversed `LinkedHashMap`'s entries are snapshots in the JDK, and live here. `Map.Entry` leaves that undefined.
- `Testkit.plain` takes arguments that a worker refuses, such as `"ab"` for a `char` and `1` for a `boolean`.
