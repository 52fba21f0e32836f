# A reload of the console charged twice

**Found by** an independent test of the console in a browser, which has no script.

**How it showed.** Over a slow link, a reload during "Waiting…" gave a blank form, and the call that was entered again ran again.

**Cause.** The old page got the reply before it went, and forgot the call.

**Fix.** The tab keeps the last call and its ID until another call or New call, whether it was answered or not.

**Test.** `ConsoleTest.anAnsweredCallKeepsItsIdThroughAReloadToo`. The older test of a reload asserted the blank form, and now presses New call first.

**Cost.** None.
