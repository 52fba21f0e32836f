# record-3: locks gave other answers than the JDK's

**How it showed.** `unlock()` without `lock()` returned, and `writeLock().tryLock()` under the read lock was true.

**Cause.** Locks kept no count.

**Fix.** A count in the lock would be a write, which a constant or a read-only workflow may not make. So each lock gets an ID when it is made, which its copies share, and the transaction counts its holds by that (`LockHolds`).
Such a `tryLock` is false. Such an `unlock` aborts with `baton.Unsupported`, since an earlier request may have left the lock held. So does ending with a read lock held, which a later `tryLock` would have to see.
The locks that 0.2.0 stored have no ID, and are counted together.

Three smaller things were fixed with it. `assert` never fired on a worker, and now does in the application's own classes. `AtomicReference.updateAndGet` aborted on a `BigDecimal`.
So did a hand-written loop of `get` and `compareAndSet`, since an equal `BigDecimal` may be a copy. `SureCompareAndSets` now turns the call into a `set` where nothing in between sets any atomic reference.
That includes what the JDK calls back, also from an inherited method or from a record's `hashCode`.

**Test.** `LockHoldsTest`, `AtomicReferencesTest`, and `corpus/values/locks-atomics-and-assertions.java`.

**Cost.** Eight bytes in a stored lock, and eighteen in the messages of a transaction for each lock that it holds. It may hold 1,000.

**Bugs of the fix.** `tryLock` on a constant's write lock aborted while any read lock was held, since a constant has no ID. The class loader now remembers which halves were made together.
And a lock that a copy makes on first use is another at each use, so its `unlock` aborted. It has the same name each time, by which `unlock` now finds the hold. `LockHoldsTest` shows both.

**Still open.** Two things abort that used to work, and have `knownIssue` tests. A read lock that a copy makes on first use cannot be released: `tryLock` on its write lock would not see the hold, and an abort is better than a wrong answer.
And `tryLock` under any read lock aborts on a write lock whose other half is unknown, as is that of one which 0.2.0 stored.
