# compiler-1, compiler-3, compiler-7, compiler-8: identity hashes reached replies

**How it showed.** One request gave another text in its replay than in its first run, so after the next crash every worker stopped, at every start.
A date pattern with `hh` for `HH` was enough. So were a duplicate key in `toMap` with arrays as values, a loop over `namedGroups()`, and a printed `ConcurrentHashMap` of arrays.

**Cause.** The JDK lists a parsed date's fields in the order of identity hashes, and its `Map.copyOf` in that of a salt. Baton's own messages, and the `toString` that
an application's collection inherits, printed their elements without the check for addresses.

**Fix.** `DateFailures` rewords the messages, wherever they are caught or replied. `Printing` does the printing, and `Repeatable` sorts the sets and maps.

To find the rest, we called the public members of `java.time`, `java.math`, streams, regular expressions, number formats and the value classes of `java.util` by reflection, on sample
arguments and on each other's results, in three JVMs with different identity hashes and salts. We compared about 11,500 texts, hashes and messages. That and reading added:

| differs | now |
| --- | --- |
| `ZoneId.SHORT_IDS`, `getAvailableChronologies`, `getResolverFields` | sorted |
| the hash of `DecimalFormatSymbols`, `CompactNumberFormat`, `ChronoPeriod`, a reversed comparator, a collector or a gatherer | zero |
| the text of a parsed date, a collector, a gatherer, a formatter with `parseDefaulting`, or a lambda's class; `%h` | aborts |
| a lambda's address in a failed cast, array store or format | removed; making an `IllegalFormatConversionException` by hand is refused |
| `isProbablePrime` at a low certainty | tested at 100 |
| the hash of an application's subclass of `Clock`, which only seemed to inherit one | zero |
| the text of a stream's spliterator, or of an object of the JDK's that has a hash but no `toString`; the name of an array of lambdas | aborts |
| `getAvailableLocales`, `DateTimeFormatter.toFormat` | compile errors |
| `super.hashCode()` in an enum | that of its name |
| `Arrays.deepToString` of an array inside a collection; `Arrays.toString` of an array that holds itself | aborts |
| a JVM that does not explain null pointers, or has the old merge sort, other locales, currencies or zone rules | does not start. `common.options` overrides those that a host may give every JVM in `JAVA_TOOL_OPTIONS`, which at first stopped every command |
| `-XX:+OmitStackTraceInFastThrow`, with which hot code throws exceptions that have no message | `worker`, `dev` and `export` do not start |

Samples cannot show that nothing is left.

**Test.** `TwoProcessesTest` runs each case in two JVMs, and `RepeatabilityTest`, a long one, the corpus and twenty random programs. `ExactInputTest` has the JVM's options.

**Cost.** The message of a field that contradicts its date no longer names the field. A caught message, the orders and the inherited `toString` are the compiler's work, so they take a deploy.
