# Request IDs, a private key and control characters were printed

**Found by** independent tests of the guards, `guards-2` and `guards-7`, and of users' text, `reports-6`.

**How it showed.** `/metrics` named a repeated request's ID. A refusal quoted a line of a pasted key. An abort's message steered the terminal.

**Cause.** A request's record counted as a hot object, any unknown name of a setting was quoted, and each command did its own escaping.

**Fix.** Only entities are hot objects. A name that is like none of Kafka's is refused by its line. `Launcher` escapes control characters in all output and in every failure's sentence.

**Tests.** `ContentionTest`, `HandWrittenFilesTest.aLineOfAPastedKeyIsRefusedByItsNumber`, `OperatorRequestsTest`.

**Cost.** Nothing.
