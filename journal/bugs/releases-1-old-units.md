# Waiting runs went on in the unit from before a migration

**Found by** an independent test of a service through many releases: `releases-1`, `releases-5`, `releases-7` and `releases-11`.

**How it showed.** After an accepted migration from dollars to cents, a waiting run charged 25 cents for $25. Its `run()` was unedited, or it reached the account through an effect's `onAnswer`, or a later deploy had deleted its move. A pending effect did the same.
In the fourth, one deploy renamed two parameters and another swapped them, and the shop paid the customer.

**Cause.** The review looked only at edited code, only at the migrations of that one deploy, and only at what a search of calls could reach. It compared parameters only with the names that kept code was compiled with.

**Fix.** Every wait, pending effect and kept version that holds values is [judged against each migration since its time](../620-old-values.md). The search is deleted. Each kept version hands on the names that its callees' parameters have had.

**Test.** `OldMeaningsTest`, `ReleaseStoriesTest`, and `RefusalsUnderLoadTest`, which follows each refusal's advice through a kill.

**Cost.** More migrations need a move, or `--drop Class.oldMeaning`. The logged jar has a small entry for each kept version.
