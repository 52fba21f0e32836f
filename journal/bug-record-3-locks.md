# record-3: locks gave other answers than the JDK's

**How it showed.** `unlock()` without `lock()` returned, and `writeLock().tryLock()` under the read lock was true.

**Cause.** Locks kept no count.

**Fix.** A count in the lock would be a write, which a constant or a read-only workflow may not make. So the transaction counts the locks that it holds, by kind (`LockHolds`), and both cases abort with `baton.Unsupported`.

**Still open.** The totals cannot tell two locks apart. Unlocking one while another of its kind is held still returns, and a lock that an earlier request left held counts as free.

Two smaller things were fixed with it. `assert` never fired on a worker, and now does in the application's own classes. `AtomicReference.updateAndGet` aborted on a `BigDecimal`.

**Test.** `corpus/values/locks-atomics-and-assertions.java`, in `DifferentialTest`.

**Cost.** `tryLock` on a write lock also aborts if the read lock that is held is another's. Three bytes in the messages of a transaction that holds a lock.
