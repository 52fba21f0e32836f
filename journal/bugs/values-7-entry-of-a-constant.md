# values-7: a read marked an entry of a static map

**How it showed.** Storing an entry of a static `TreeMap` aborted, until a read had passed that entry to an entity. Then it committed, and the replay differed.

**Cause.** Loading froze a constant map, but not its entries. Passing one borrowed it, which left a mark in that process alone.

**Fix.** `Constants` freezes the entries too, so they are never borrowed, and can always be passed and stored. `getClass` and the message of a refused
`setValue` no longer tell such an entry from its copy.

**Test.** `values/entries-of-constants` in the construct suite, which `DifferentialTest` runs.
