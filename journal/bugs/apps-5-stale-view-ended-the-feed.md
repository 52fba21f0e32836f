# A stale `subList` ended the feed for good

**Found by** an independent test of applications, `apps-5`.

**How it showed.** An entity kept `scores.subList(0, 3)` and then added a score. The feed failed at that delta on every worker, and so did exports.

**Cause.** Writing the entity as JSON threw `ConcurrentModificationException`, and only a failure to decode was expected there.

**Fix.** Such a view is written as `"$stale"`. Any other exception in writing an entity makes it an `unreadable` line, and the feed goes on.

**Tests.** `ExportedFieldsTest.aViewOfAListThatHasSinceChangedIsMarkedAndHidesNothingElse`.

**Cost.** Nothing.
