# record-3: locks gave other answers than the JDK's

**How it showed.** `unlock()` without `lock()` returned, and `writeLock().tryLock()` under the read lock was true.

**Cause.** Locks kept no count.

**Fix.** A count in the lock would be a write, which a constant or a read-only workflow may not make. So each lock gets an ID when it is made, which its copies share, and the transaction counts its holds by that (`LockHolds`).
Such a `tryLock` is false. Such an `unlock` aborts with `baton.Unsupported`, since an earlier request may have left the lock held. So does ending with a read lock held, which a later `tryLock` would have to see.
The locks that 0.2.0 stored have no ID (see below).

Three smaller things were fixed with it. `assert` never fired on a worker, and now does in the application's own classes. `AtomicReference.updateAndGet` aborted on a `BigDecimal`.
So did a hand-written loop of `get` and `compareAndSet`, since an equal `BigDecimal` may be a copy. `SureCompareAndSets` now turns the call into a `set` where nothing in between sets any atomic reference.
That includes what the JDK calls back, also from an inherited method or from a record's `hashCode`. Constructors are left alone: one that assigned the field another reference between the two calls got a wrong `true`.

**Test.** `LockHoldsTest`, `AtomicReferencesTest`, and `corpus/values/locks-atomics-and-assertions.java`.

**Cost.** Eight bytes in a stored lock, and eighteen in the messages of a transaction for each lock that it holds. It may hold 1,000.

**Bugs of the fix.** `tryLock` on a constant's write lock aborted while any read lock was held, since a constant has no ID. The class loader now remembers which halves were made together.
And a lock that a copy makes on first use is another at each use, so its `unlock` aborted. It has the same name each time, by which `unlock` now finds the hold. `LockHoldsTest` shows both.

A read lock of that kind still could not be released, and `tryLock` under any read lock still aborted on a write lock that 0.2.0 had stored, or whose read lock was no constant.
Now every lock that is frozen for good is counted by its name, and `tryLock` aborts only where the read lock that is held may be its own: if 0.2.0 stored both, or both are frozen for good and no constants.
If it is its own, 0.2.0 gave the wrong answer.

Locks without an ID were also counted together, so a request could lock one and unlock another. Besides those of 0.2.0, they are those of a field that a deploy adds.
Such a lock is now borrowed when it is locked, as if a getter had returned it, and goes by that mark. It changes nothing that is stored. The same goes for an application's own subclass that adds no fields.

**Still open.** Those of a subclass that adds fields are still counted together. We tried borrowing them too. That gave the right abort for another object's `unlock`, but it also aborted
`lock.lock(); lock.turns++; lock.unlock();`, since the change ends the borrow, and with it the mark (`aLockWithoutAnIdMayChangeWhileItIsHeld`). So correct code would have stopped at the upgrade, for the sake of code that the JDK rejects.
Giving the lock an ID on first use would be a write, which a getter's copy cannot make.
