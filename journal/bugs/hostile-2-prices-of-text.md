# hostile-2: changing the case of a text took quadratic time, for free

**How it showed.** 200,000 capital sigmas, given to `toLowerCase`, held the engine for minutes. So could `ß` and `İ`, a run of combining marks in
`Normalizer`, and a long path in `URI.normalize`.

**Cause.** Each was charged by its length alone. The JDK copies its result for each letter that grows, and scans a whole word for each sigma.

**Fix.** `Cases` gives the JDK pieces of about 64 characters, cut where no rule of Unicode looks across, so ordinary text of any length takes linear
time. A long word with sigmas cannot be cut, and pays before it runs. So do `%S`, the look-ups that change the case of a name, runs of marks, and
paths with `..`.

At first too few characters ended a word. So 50 KB of Greek capitals in JSON or on one line of CSV aborted, which 0.2.0 had lowered at once. Commas, quotation marks, all spaces and most symbols now do.
A longer run of the test also found a Lithuanian dot that the pieces kept and the whole dropped.

**Test.** `CasesTest` compares the pieces with the whole on random text. The corpus has each case in `limits/work-without-turns.java`.

**Cost.** Text that is not ASCII costs a turn a character to change in case, and about 50 for each sigma. Code that 0.2.0 compiled keeps its old
prices until it is deployed again. `%S` of a list or of the application's own object pays when the JDK asks for its text.
