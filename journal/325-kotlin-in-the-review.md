# Where a review learns what Kotlin declares

```sh
mvn -pl tools/compiler -am test -Dtest=KotlinEditsTest -Dbaton.matrix.all=true
```

**The problem.** Accepted deploys changed stored values, since the JVM's types say nothing of [value classes](bugs/edits-1-value-class-is-read-as-another.md),
[nulls](bugs/edits-2-kotlin-default-is-ignored.md) or [objects](bugs/edits-5-kotlin-object-changes.md). Only `kotlin.Metadata` does, and the compiler strips that.

| option | verdict |
| --- | --- |
| The compiler records Kotlin's types in the jar | It keeps Kotlin's library out of `steps`, but is a new format, and a jar of 0.3.0 would have no record. Not built. |
| Extend our own reader of the protocol buffer | It read only signatures. Properties need the table of predefined strings and the default descriptors, and each release of Kotlin may change those. Removed. |
| The review reads the class files that each jar carries, with `kotlin-metadata-jvm` | Chosen. It needs no new format, and knows a jar of 0.3.0 as well as a new one. |

Only the present version is compared with the next. Comparing earlier ones too would refuse every deploy for good, in a cluster where 0.3.0 once accepted `String?` to `String`.
A jar of 0.2 carries no class files, so its fields count as Java's: they may hold null, and are of no value class. So do those of a class whose metadata an obfuscator has damaged.

**Cost.** The release gains that library and Kotlin's standard one. A review unpacks the carried class files of both versions. Its time was not measured.
