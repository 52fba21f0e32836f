# A deploy was refused for an entity that had been mended

**Found by** an independent test of a service through many releases, `releases-12`.

**How it showed.** A migration would throw on 30,000 accounts. All were mended, as the refusal advised, and the deploy was still refused for one of them.

**Cause.** The search read the oldest forms first, and stopped at 10,000 obstacles, before it came to the forms that replaced them.

**Fix.** It reads from the latest form on, and passes over the entities that it has met (`SearchPass`). Past 32 MB of names an obstacle is only suspected, until a second reading of the later parts confirms it.

**Test.** `SearchPassTest`.

**Cost.** Up to 32 MB of heap during a search. Beyond that, one more reading for each 50,000 overwritten obstacles.
