# hostile-10: calls into the JDK allocated gigabytes before they were charged

**How it showed.** One call killed a worker with `Pattern.compile` of 13 characters under `CANON_EQ`, with a long delimiter in `HexFormat`, or with a long line separator in `Base64`.

**Cause.** They were charged for their results, afterwards. That is safe only where a result cannot be much larger than its operands.

**Fix.** Their sizes are worked out first. So are those of their relatives: a hex prefix or suffix, a `Base64` stream, `NFKD` of ligatures, and percent escapes.
`CANON_EQ` still works for the few marks that real text puts on a letter. Matching under it pays for the longest grapheme of its input, whose every prefix the JDK may normalise.

A search for more found these, which now abort too: a format that repeats a list or an object of the application's, `String.join` of its own `Iterable`, a printed list of
exceptions or URIs, a pattern with a literal of over 100 KB, a locale whose name has over 2,000 characters, and a `DecimalFormat` that parses millions of digits.

Three more needed other rules:

- The JDK printed a list of the application's objects whose `toString` returns one long text. Once a request has asked the JDK to print two such objects at once, each `toString` pays for what it returns.
  Asking one object for its text stays free.
- A `DateTimeFormatter` could be doubled over and over, since a builder shares what is appended. Appending one now pays for the most text that it can give.
- A pattern could repeat a long currency symbol or name of a month. Those may now have 100 characters.

A second search, with about 130 small workflows, killed or held a worker with these, which now abort:

- An exception made from its cause, a `NumberFormatException`, and each read of a `URISyntaxException`'s message, copy a text of any length (`Failures`).
- A `BitSet` that is returned, or printed by concatenation. A `StringJoiner`'s delimiter, the prefix of `joining` under `groupingBy`, a printed `StringWriter`, `formatTo`, and `indent` of millions of lines.
- `Gatherers.windowSliding` with a large window, and `%f` of a decimal such as 1e-50000000.
- A pattern for dates of over 1,000 characters, and a regular expression of millions.
- A regular expression with a class of thousands of characters, or thousands of ways to match nothing, did that much work for each character at the price of one (`WeighedRegex`).

All are new charges in compiled code, or refuse sooner what would have aborted anyway, so the jars of 0.2.0 replay as they ran.
`WeighedRegex` at first aborted ordinary patterns that 0.2.0 ran, such as a row of twelve fields `([^,]*)?,?`. It took them for 4,096 ways to match nothing at every character. But an optional character is read, and so paid for,
anywhere but at the end of the text, so only repeated reads of the last character pay for those ways now. It also counted a range in a class three times.
Appending a small formatter was also made cheaper: building one for each of 100,000 rows had aborted.

That left the end of the text too cheap. A loop that matched `"a"` against `a`, twelve `(b?)?` and `c` tried 4,096 ways, in 60 µs, for a few turns each time, and the end of a `region` was not seen as an end.
Now it is, and a `matches` or `lookingAt` that fails at the end pays for the ways there. That loop aborts after about 11 s. Ways after which nothing can fail are never tried, and cost nothing.
To charge every attempt was tried, and undone: it aborted a million rows that match twelve optional fields and a `;`, which take a second. Nothing shows how many ways the JDK has tried.
So `find`, `Pattern.matches`, a match that succeeds in the end, and the first 32 reads of the last character still do not pay for them (`PatternPricesTest.knownIssue...`).

A collector's groups were free, and four million nested ones filled a heap. Each group of `groupingBy` now pays as an entry of a map, so a request can make about a million.
At first a map of the application's own class paid for every element, so counting two million into three groups aborted (`LateChargesTest.butNotForJoiningOne`). Only its own code can tell such a map's size, so its groups are free again.
A match also pays for the ways at the end if the text ended before them. So 300,000 empty rows abort against `id=`, twelve doubly optional fields and a `;`, which they did not before.

These were seen and are left to the quarantine: endless lists of patterns, matchers or digests (to count each matcher as allocated would abort a loop over 300,000 rows), and loops that search a megabyte with a pattern that reads nothing,
compare megabytes with `CASE_INSENSITIVE_ORDER`, or pass a pattern with a literal of 100 KB.
So is a request that keeps the copies which calls between entities make. A chain of 300 calls with an argument of 12 MB kills a worker with a heap of 1.2 GB, as it did in 0.2.0.
A copy pays only in turns. Most are garbage at once, so to count them as allocated would abort ordinary loops. `LateChargesTest.knownIssue...` shows three ways to fill the heap.

Inspecting, exporting or feeding an entity listed each bit of a dense `BitSet`, which for one of 12 MB is a gigabyte of text on a worker. `inspect` now cuts a set of over 20,000 bits, and the others give one of over three million in Base64 (`PrintedBitsTest`).

No list of such calls can be known to be complete. A request that fills a heap in some other way is stopped by the quarantine.

**Test.** The corpus case `limits/expansions`, which also has `%S` of a record and of a list (hostile-2), `LateChargesTest`, `PatternPricesTest` and `BackReferencesTest`.

**Cost.** A jar keeps the prices that it was compiled with until it is deployed again.

The first deploy over a stored lambda of 0.2.0 took the compiler's notes of a collector's or a gatherer's parts for the author's code, and so refused an unchanged lambda whose call is now noted or charged otherwise.
`CodeOutline` leaves them out (`CodeOutlineTest.soAreCallsThatAreNowChargedOrNotedOtherwise`).
