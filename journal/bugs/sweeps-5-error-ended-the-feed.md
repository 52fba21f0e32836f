# An `Error` behind a view ended the feed

**Found by** an independent test of the fixes, `sweeps-5`.

**How it showed.** An entity kept an unmodifiable view of its own kind of list, whose `get` threw an `AssertionError`. The feed ended there each time, an export crashed, and an inspection got no response.

**Cause.** Only a `RuntimeException` made an entity unreadable. Aborts are errors too.

**Fix.** Any error but a lack of memory does so as well.

**Tests.** `ExportedFieldsTest.anErrorBehindAViewMakesItsEntityUnreadable`.

**Cost.** Nothing.
