# Ordinary map keys made valid JSON fail, and stopped every worker

**Found by** an independent test of the clients, `clients-1` to `clients-4`, and `clients-12`.

**How it showed.** A provider's answers with keys like `depot-003-berlin/001-004-017` ended workers with `ArrayIndexOutOfBoundsException`, and the replay then differed. Valid calls got a 400, and the Java client could not read a good reply.

**Cause.** Jackson keeps members' names in a seeded hash table that all parsers of a factory share. Such keys overflow it. An answer was logged as JSON and parsed at each run, so its outcome depended on the process. `submitAnswer` caught only `BadCall`.

**Fix.**

- No parser of data has that table: `JsonInput.factoryBuilder` for the worker, the commands and the testkit, and the same setting in the client, which shares no module with them.
- The setting alone was not enough. Without the table Jackson reads bytes through a lenient `InputStreamReader`, so a malformed byte silently became U+FFFD, and byte offsets became -1. `JsonInput` now decodes strictly, and `BatchReader` maps characters to bytes (`Utf8Offsets`). Decoding a whole batch first was rejected, since it triples its memory.
- Under a jar of 0.3.1 an answer is logged with the form that runs after its JSON, which the feed still shows. Answers of earlier jars are parsed as before, now with one result everywhere.
- Whatever reading a response throws is a failed delivery.
- Half of a surrogate pair stays itself in an answer's value, where it became `?`, and the client reads it in a name.

A log of 0.3.0 in which a parse failed *in the first run*, and that abort was logged, would replay otherwise now, and the log does not say that the parser was at fault. But such an answer never reached its entity, so its batch's keys lack that.
It then replays as an abort, its effect stays pending, and that one batch's digest is taken as logged (`UnparsedAnswers`). If another call of the same batch used that entity, nothing tells, and the replay still stops.

**Tests.** `JsonTextTest`, `UnparsedAnswersTest`, `BatchOffsetsTest`, `ClientJsonTest.aReplyIsReadAlikeWhateverWasReadBefore`.

**Cost.** Each name is a new string. An answer takes about twice its bytes in the log and in its request's record.
