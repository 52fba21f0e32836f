# `baton each` skipped entities or changed keys, and exited with 0

**Found by** independent tests of the guards, `guards-5`; of users' files, `reports-3`, `reports-4` and `reports-12`; and of the operator's tools, `tools-2`.

**How it showed.** A job missed every entity of a subclass. Keys that a spreadsheet had rounded, a backslash in a quoted cell, and real aborts on a cluster all counted as `gone`. U+FEFF vanished from a value.

**Cause.** It listed one class, and `gone` was a guess that never failed the job.

**Fix.**

- OpenAPI names each class's supertypes, and the job lists every class that derives from the named one. An ID goes by the key alone, as before, unless another class of the job has taken it. A file's keys stay those of one class, since two classes may share a key.
- A key from a file that has no entity is named, and fails the job. That covers rounding, lost zeros and other Unicode forms with one rule.
- A listed entity is gone only if an inspection does not find it.
- A line with two readings is refused if a spreadsheet may have written it. `baton list` escapes the separators of a quoted key, so its output has one reading.
- A byte-order mark is one only at the start of a line.

**Tests.** `EachCommandTest`, `JobFileTest`.

**Cost.** One request for each listed entity that is gone.
