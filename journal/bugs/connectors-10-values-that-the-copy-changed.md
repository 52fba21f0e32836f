# The copy in SQL changed some values

**Found by** an independent test of the connectors, `connectors-10` and `-11`, and an independent test of the clients and connectors, `edges-3`.

**How it showed.** A number of over 308 digits was `NaN`. The last nanosecond of a day was in the next day. The groups `acme`, `eu/toys` and `acme/eu`, `toys` were one text.

**Cause.** The feed asked a `BigInteger` whether it is a finite double. PostgreSQL rounds to microseconds. The parts of a key were joined as for a message.

**Fix.** Only floating-point numbers can be infinite. Times are cut to six digits, in tables and in views. Separators within the parts of a group or key are escaped. A single part stays as it is, since users join it with keys, so `a/b` alone still equals the group `b` within `a`.
Each table's layout now has the form of its values, and a table of 0.4.0 is loaded anew once.

**Test.** `SyncTest.aLargeNumberAndTheEndOfADayStayWhatTheyAre` and `separatorsWithinThePartsOfAGroupOrAKeyAreEscaped`.

**Cost.** One load at the upgrade. The feed and exports give such a number as a number, and no longer as a string.
