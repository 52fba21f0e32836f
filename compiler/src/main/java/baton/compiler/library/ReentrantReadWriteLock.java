package baton.compiler.library;

import baton.abi.run.LockHolds;
import java.io.Serializable;
import java.util.concurrent.locks.ReadWriteLock;

/** Takes the place of the JDK's class of this name. Nothing may ask who holds it. */
public class ReentrantReadWriteLock implements ReadWriteLock, Serializable {
  public static class ReadLock extends ErasedLock {
    @Override
    int batonKind() {
      return LockHolds.READ;
    }
  }

  public static class WriteLock extends ErasedLock {
    @Override
    int batonKind() {
      return LockHolds.WRITE;
    }
  }

  private final ReadLock readLock = new ReadLock();
  private final WriteLock writeLock = new WriteLock();

  public ReentrantReadWriteLock() {}

  public ReentrantReadWriteLock(boolean isFair) {}

  @Override
  public ReadLock readLock() {
    return readLock;
  }

  @Override
  public WriteLock writeLock() {
    return writeLock;
  }
}
