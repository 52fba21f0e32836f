# A note beside a token undid the revocation of another

**Found by** an independent test of the guards, `guards-12`.

**How it showed.** A leaked token went on working after an edit that removed it and also wrote `TOKEN  # note`.

**Cause.** A file that was refused left all tokens in force.

**Fix.** A refused, empty or missing file lets nobody new in, and keeps only the tokens that still have their line, with the same rights. A file that cannot be read but has not changed, as when a worker is out of descriptors, changes nothing.

**Tests.** `WatchedTokenFileTest`.

**Cost.** A file that is missing or empty for over half a second locks its clients out until it is back.
