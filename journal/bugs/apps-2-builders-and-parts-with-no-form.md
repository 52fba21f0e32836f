# Builders added a fee twice, and results lost parts or their classes

**Found by** an independent test as an application's author: `apps-2`, `apps-3`, `apps-6`, `apps-7` and `apps-10`.

| how it showed | cause | fix |
| --- | --- | --- |
| A payment of 1,100 committed as 1,210. | [The client's check](restores-6-more-constructors-ran-twice.md) knew no builder, companion object or constructor with a value class, and a hidden constructor could pass for a public factory. | `Makers` and `Builders` follow a worker's choice. |
| A stream, or Kotlin's lazy value, arrived as null. | Nothing told that null from a true one. | The reply has the detail `lost:POINTER`, and the Java client throws `UnreadableResult`. |
| The entries of a `buildMap` arrived empty. | They were written by their fields. | A declared `Map.Entry` is its key and its value. |
| Two objects of a sealed interface gave the same reply, so a watch missed the change. | Only subclasses were named in the details. | So are the classes behind an interface. |

**What is left.** The client's rules are a second copy of the compiler's, so a builder that starts with arguments, or a setter that is not public, is still not checked.

**Tests.** `MakersTest`, `ClientValuesTest`. The cases in Kotlin have no test in the project.

**Cost.** The replies change under compiler version 2. A Java caller that ignored such a null must now ask for the result with `returning`.
