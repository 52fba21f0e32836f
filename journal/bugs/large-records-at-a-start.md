# Opening a store took one large record on each core

**How it showed.** It was found by reading, and never seen on a cluster. With 16 cores, a heap of 512 MB and many entities near 16 MB, every start could run out of memory.

**Cause.** `IndexRebuild` reads a file on each of up to 16 threads, and allows each 8 MB. But a thread holds its record two or three times over.

**Fix.** The threads take turns at records of 1 MB or more, and keep nothing of one afterwards (`Segments.visitSound`).

**Test.** `LargeRecordsTest`.

**Cost.** A store that is mostly such records is checked on one core when it is opened.
