# An index kept a removed key as a fence

**Found by** an independent test of the guards, `guards-13`.

**How it showed.** An address that had been removed from an index was whole in the log and the store after two purges.

**Cause.** A parent tells its children apart by a prefix of each one's lowest key, and kept that after the key had gone. Beside a close neighbour the prefix is the whole key.

**Fix.** Each fence is always a prefix of a key that is present. When a leaf loses its lowest key, the fences on the way to it are taken from the next. An insertion cannot break that, since a key between a fence and the lowest key has the same prefix.
The tree is compiled into each jar, so old logs replay as they ran. A fence that an older jar left stays until the lowest key beside it is removed.

**Tests.** The testkit's check of each tree now requires it, and `DeepIndexTest` failed on that.

**Cost.** Removing the last key that has a fence as its prefix visits the leaf's ancestors once more, and writes one. At first every removal of a lowest key did, so that 20,000 rising removals no longer fitted a request; an independent test of this fix found that, `sweeps-4`. No format changes.
