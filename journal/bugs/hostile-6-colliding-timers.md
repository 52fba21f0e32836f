# hostile-6: timers under colliding keys killed workers

**How it showed.** One batch set 5,000 timers for one instant, under long keys with one `hashCode`. Workers ran out of memory, again at every retry.

**Cause.** `TimeIndex` orders entries by a rank made of the time and the key's hash, and never split a page between equal ranks. So one page grew without bound.
Each change wrote the whole page, and the overlay keeps every version until its next cut, so memory grew with the square.

**Fix.** Pages split by rank and then by name, so each holds at most 32 entries. Each page that a batch changes is written once, at its end. The pages of 0.2.0 are read as they are.

**Test.** `TimeIndexTest.keysOfOneHashAndTimeFillSmallPagesThatAreWrittenOnce`, and `andSoItDoesWhereManyKeysHaveOneHash` against a model.

**Cost.** A scan may read one page more. One scan still lists a whole run of one rank, in time that grows with its length.
