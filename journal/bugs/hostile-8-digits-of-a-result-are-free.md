# hostile-8: writing the digits of a result was free

**How it showed.** Five calls that each returned a `BigInteger` of 2 MB stopped every other call for 38 s.

**Cause.** The application's own `toString` of such a number is charged, and refused. `ResultWriter` made the same call with no charge.

**Fix.** It now makes the same charge, for a result, an element, a map's key and an effect's body alike.

**Test.** `ReplyLimitsTest.theDigitsOfANumberAreCharged`.

`inspect` ran the same conversion on a thread that serves calls, and now shows a number of over 16,384 bits as "…": `ExportedFieldsTest.anInspectionCutsAHugeNumberShort`. The feed and exports still write it whole.
