package baton.compiler.library;

import baton.abi.run.LockHolds;
import baton.abi.run.Refusals;
import java.io.Serializable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/** A request is already isolated from all others, so a lock never waits. See {@link LockHolds}. */
public abstract class ErasedLock implements Lock, Serializable {
  private final long batonLockId;

  ErasedLock(long id) {
    batonLockId = id;
  }

  /** Its name is one that a subclass of the application's will not have. */
  int batonKind() {
    return LockHolds.EXCLUSIVE;
  }

  @Override
  public void lock() {
    LockHolds.lock(this, batonKind(), batonLockId);
  }

  @Override
  public void lockInterruptibly() {
    LockHolds.lock(this, batonKind(), batonLockId);
  }

  @Override
  public boolean tryLock() {
    return LockHolds.tryLock(this, batonKind(), batonLockId);
  }

  @Override
  public boolean tryLock(long time, TimeUnit unit) {
    return LockHolds.tryLock(this, batonKind(), batonLockId);
  }

  @Override
  public void unlock() {
    LockHolds.unlock(this, batonKind(), batonLockId);
  }

  @Override
  public Condition newCondition() {
    throw Refusals.unsupported("a Condition, which waits for another thread");
  }
}
