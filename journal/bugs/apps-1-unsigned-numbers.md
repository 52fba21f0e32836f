# Kotlin's unsigned numbers went out negative

**Found by** an independent test of applications, `apps-1`.

**How it showed.** A `UInt` of 3,000,000,000 was -1,294,967,296 in the reply, in the feed and in a provider's charge. An argument of -1 credited 4,294,967,295.

**Cause.** Every JSON form went by the JVM's type, which is `int`. Only Kotlin's metadata says otherwise, and pruning drops it.

**Fix.** The compiler marks each such field, parameter and result with `Unsigned`, also where a value class wraps it or an array holds it. Replies, effects, the feed, OpenAPI and both testkits go by the mark.

The Java client reads no metadata. A reply therefore has the detail `unsigned` where a number has its top bit set, and the client puts those bits back.
It sends such a number as a negative one, in an [exact](third-3-the-worker-checks-arguments.md) call. Any other call with a number out of range aborts.

**Tests.** `MeterTest.kt`, which `NewProjectTest` runs, and `test_an_unsigned_number_of_kotlin_keeps_its_value`, which was an expected failure.

**Cost.** Only jars of compiler version 2 have the marks. Against those, the Java client of 0.3.0 gets an error for a number with its top bit set. A waiting run's unsigned variable is still shown as signed under `$run`, since class files do not declare its type.
