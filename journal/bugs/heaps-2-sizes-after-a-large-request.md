# heaps-2 and heaps-4: a large request was weighed by the sizes before it

**Found by** an independent test of workers whose heaps differ, `heaps-2` and `heaps-4`.

**How it showed.** Beside a worker of 256 MB, a call that deleted or emptied 230 entities of 1 MB got a 503 for ever. On 0.3.0 it committed.
And a call that gave a text of 500 kB to 1,700 new entities committed, and both small workers ran out of memory, as they did on 0.3.0.

**Cause.** [The bound on what one owner must hold](state-6-large-request-on-small-owners.md) added up the sizes at which the entities had been fetched.

**Fix.** If their upper bounds pass it, the entities are measured as the request leaves them (`OwnerLoads`). What it adds counts towards the same three eighths.
We first allowed five eighths for that, since those workers had once held the call to 900 entities. In a second run one of them died.
Encoding would be exact, but it changes a migrated entity, and the request may yet be undone.

**Tests.** `LargeWorkerTest.aCallThatEmptiesItsEntitiesFitsAnyOwner` and `aCallThatAddsMoreThanTheOwnersCouldHoldIsHandedBack`.

**Cost.** Such a request walks its entities once more.

**What is left.** Changes that compress well still count in full. 0.3.0 committed 115 MB of zeros at an owner of 256 MB, and that gets a 503. So does a call that adds as much, though owners sometimes held it.
