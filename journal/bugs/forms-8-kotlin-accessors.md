# Kotlin's accessors had no declared types

**Found by** an independent test of [the fix for unsigned properties](exact-4-unsigned-properties.md), `forms-8` and `forms-9`.

**How it showed.** A workflow that is the getter of `UInt.twice` took -1 for 4,294,967,295. An argument's `var` of type `UInt` could not be given, and with no other field its class was B014.
The search for the same mistake found that a workflow which is a setter passed by the checks of a value class.

**Cause.** The compiler read parameters' types from Kotlin's metadata only for functions and constructors. And it did not know a setter by its name with a hash.

**Fix.** It reads accessors too. A setter of a value class without checks sets its field. A workflow's setter of one with checks is B014, as a function is.

**What is left.** An argument's `var` of a value class with checks can be given only through a constructor. Its setter would need a new mark in `baton.abi` that names the checks. `KotlinAccessorsTest.knownIssueAVarOfAValueClassWithChecksCannotBeSet` shows it.

**Test.** `KotlinAccessorsTest`.

**Cost.** Such a workflow's setter compiled in 0.3.0, against the rule of B014.
