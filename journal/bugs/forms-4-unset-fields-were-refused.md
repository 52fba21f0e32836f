# More unchanged arguments were refused

**Found by** an independent test of [an earlier fix](exact-1-2-unchanged-arguments-were-refused.md), `forms-4`, `forms-5` and `forms-10`. Another test found the last too, as `shops-7`.

**How it showed.** Three calls of the Java client aborted, which 0.3.0 committed. A number had never been set, and its setter took 0 for a default. A builder's method had never been called, and took null for an empty list. A setter had been called with null, and had noted that in a flag.

**Cause.** The earlier fix skipped only setters, and only for a null. And it skipped them even where the client had called them, which caused the third.

**Fix.** An exact call skips the setter of any null or scalar that is in place. While some field is then not as given, it calls the skipped setters in turn. A builder's method is skipped if the builder has that value, and no field in which to note the call.
Skipping is safe, since a client can have the same by leaving the field out.

**What is left.** A short constructor leaves a field null, and the longer one that a worker calls replaces a null. The field does change, so the call aborts. Only running both would show which one the client used, and a constructor may use entities. `ClientValuesTest.knownIssueANullThatOnlyAShorterConstructorLeavesIsRefused` shows it.

**Tests.** In `ClientValuesTest`: `aZeroThatWasNeverSetArrivesSo`, `aBuilderGetsOnlyWhatItDoesNotHaveAlready` and `aSetterThatNotesItsCallIsCalledForANullToo`.

**Cost.** One more read of each field that has a setter, in an exact call.
