# recovery-6: a base overran a slow log, and ended one generation after another

**How it showed.** Over 32 Mbit/s, a base of 90 MB was not committed in 150 s. The link carried 522 MB, and the generation changed 20 times.

**Cause.** `BaseWriter` appended 8 MB at once, all of which had to arrive in 4 s, and sent all of it again after a failure. After 6 s of that the worker counted as cut off
from the log, and the next generation began the base from nothing.

**Fix.** Appends begin at 256 kB, double while they are quick, and halve when one is slow or fails. A failure costs only that append, after a pause, and does not count as being
cut off. The same base now takes 28 s and 91 MB.

**Test.** `BasesTest.aBaseIsWrittenInAppendsThatASlowLogCanTake`.

**Cost.** Each worker's first base in a generation takes about five more appends. One entity is still one append, however large it is.
