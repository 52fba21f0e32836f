# A property's accessors still took unsigned numbers for signed

**Found by** an independent test of [the fix for unsigned numbers](apps-1-unsigned-numbers.md), `exact-4`.

**How it showed.** A workflow that is a property's getter returned a `UInt` of 3,000,000,000 as a negative number. One that is a setter accepted -1.

**Cause.** The compiler looked a workflow up only among the functions of Kotlin's metadata.

**Fix.** It also looks among the properties. That [missed their receivers](forms-8-kotlin-accessors.md).

**Tests.** `MeterTest.kt`, which `NewProjectTest` runs.

**Cost.** Nothing.
