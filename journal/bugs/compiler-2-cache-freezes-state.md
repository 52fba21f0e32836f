# compiler-2: a cached view froze an entity's own map

**How it showed.** One request looked at a store's synchronized map through a getter, and then had the store change it and loop over its values. The map could
never be changed again. A request that aborted froze it too, but only in memory, so a replay differed.

**Cause.** The change thawed the inner map, and left the wrapper frozen. The wrapper's cached view was therefore computed without being stored, and
`Values.freezeNew` froze all that was not frozen beneath it, with no journal entry. That included the map.

**Fix.** If a part of a borrowed original has thawed, its cache is stored as usual, which ends its borrow too. Otherwise all that the method can reach is frozen, so
what is not must be new. The exception is a map's entry, which is now borrowed. If `freezeNew` still meets a part of a state, it aborts.

**Test.** `values/caches` in the construct suite, which `DifferentialTest` runs.

**Cost.** After a request has changed something that it passed, filling a cache in another object that it passed walks that object, and pays 1/64 turn a byte.
