# One caller's argument got a whole batch rejected

**Found by** an independent test of the clients, `clients-5`.

**How it showed.** Ten callers shared a client. One passed a key with half an emoji, a key of over 50,000 characters, 10,001 digits or 300 levels, and all ten were rejected.

**Cause.** One parser reads the batch. It cannot go on past a limit, and that passed for broken JSON.

**Fix.** After such a failure the worker reads a copy in which all arguments are blank (`BatchOutline`), and gives each entry's arguments a parser of their own. That also mends the clients of 0.3.0.
A parser without limits was rejected, since it needs an object for each level, and 16 MB of brackets would fill the heap.

**Test.** `BatchLimitsTest`.

**Cost.** Such a batch is copied and read twice. Others cost nothing more.
