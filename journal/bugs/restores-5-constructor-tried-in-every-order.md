# restores-5: the Java client tried a constructor in every order, for every object

**Found by** an independent test of the client's fixes.

**How it showed.** A client that was compiled without `-parameters` took 3.5 s to send 100 objects of a class with seven strings. With that flag it took 0.25 s.

**Cause.** Without the names, [the check of a plain class](edges-1-what-the-first-fixes-broke.md) tries up to 5,040 orders of its fields, and it began anew for each object.

**Fix.** The order that last fitted is tried first. Any fitting order passes the check, so no verdict changes.

**Test.** `ClientJsonTest.theOrderOfAConstructorsParametersIsNotSoughtForEachObject`, which counts the constructor's runs.

**Cost.** None.
