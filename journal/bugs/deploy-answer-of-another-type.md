# A move handed an answer to a wait for another type

**Found by** reading, as K89, and kept as an expected failure.

**How it showed.** A run awaited a `List<Integer>`. A move took it to a wait for a `List<String>`, and the deploy was accepted. A raw `Answer` passed any check.

**Cause.** The type of a wait was taken from the cast that follows it. A cast has no type arguments, and code that uses the answer as an `Object` has no cast.

**Fix.** `AnswerTypes` follows the answer back to a declaration. What the old wait has, the move declares and the new wait expects must fit by one rule. An answer of the same generic type now goes along by itself.

**Test.** `RunMigrationsTest.anAnswerIsNotHandedOnToAWaitForOtherTypeArguments`.

**Cost.** A new wait that takes its answer out of a collection must get it from a method that declares its type. Where kept code shows no type, the move's own declaration is believed, like a cast.
