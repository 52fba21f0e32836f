# A loop of caseless comparisons ran for minutes

**Found by** an independent test under load, `stress-6`.

**How it showed.** A call compared two long Cyrillic texts with `CASE_INSENSITIVE_ORDER` in a loop, and had no answer in 80 s.

**Cause.** Any comparator paid as `compareTo` does, which compares blocks of memory. This one converts each character.

**Fix.** Wherever the JDK or a stand-in would call it, an equivalent is called that pays as far as the texts agree (`Caseless`). The `IgnoreCase` methods pay that too.
To replace the constant itself was rejected, since it is stored and has an identity. To charge by length would abort ordinary sorts.

**Tests.** `CaselessPricesTest`, and one of `test_load.py`.

**Cost.** What two texts have in common beyond 32 characters is compared twice. Jars of 0.3.0 keep their prices until they are deployed again.
The loops over patterns in `PatternPricesTest` remain too cheap.
