# Only a worker can check how it makes an argument

**Found by** an independent test of the clients' fixes, `third-3`, after `wire-2`, `wire-3` and `apps-2`.

**How it showed.** Arguments of the Java client arrived changed, silently. A setter counted a version again, and a builder added its fee again beside a private setter or a copy constructor.

**Cause.** The client made each argument again to see whether that changes it. For a plain class it had to guess how a worker makes one, by [a copy of the compiler's rules](wire-2-the-client-chose-another-maker.md). Those read bytecode, and depend on the whole application. Three rounds of mending the copy each left more differences, in both directions.

**Fix.** The copy is deleted. The client marks a call that has objects as exact, and the worker compares each given field with what it has made (`ExactObjects`). Both testkits use the same class.
Fingerprints are taken before each maker runs, and compared once after the last argument. So a maker that changes a part in place is seen, and the work is linear.
The client still checks records, whose constructor it knows.

Making each argument twice, to have a copy to compare with, was rejected: a constructor may use entities, and nested objects would cost two to the power of their depth.

The test also showed that the compiler took a final string for a field that can be set. It then chose a factory over the builder, and the call aborted. That is mended too.

**Tests.** `ClientValuesTest.aPlainObjectArrivesAsItIsOrIsRefusedWhicheverWayAWorkerMakesIt` has the cases of the deleted `MakersTest`, and more. It fails if the client leaves the mark out.

**Cost.** A refusal of a plain object now comes from the call, as an abort, and not from `Call.of`. A logged call has a new flag, which only jars of compiler version 2 get. Under a jar of 0.3.0 such arguments are not checked, as in that release.
