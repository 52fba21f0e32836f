# operations-8: the feed went on across a restore

**How it showed.** `baton feed` was held up while its cluster was restored and passed the old mark again. It then went on, and its lines added up to a state that never existed.

**Cause.** A mark is only a position, and a restore uses positions again.

**Fix.** Each stream names its cluster in a header, and a request that names another gets a 409. `baton feed` sends the name of its first stream with every later one.
A follower that stores its mark must store the name too. `baton export` prints it, and a new `baton feed` takes it as `--cluster`.

Without that flag, a mark of the abandoned history and the same number of the restored one are the same request, so no server can refuse only the first.
A restore would have to skip positions, which changes what every reply and backup shows. We have not tried that.

**Test.** `OneHistoryTest.aFeedStopsAtARestoreAndTheOldDiskDoesNot`, and `aNewFeedStopsAtARestoreIfItIsToldTheClusterOfItsMark`.
