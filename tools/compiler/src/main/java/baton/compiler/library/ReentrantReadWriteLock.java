package baton.compiler.library;

import baton.abi.run.LockHolds;
import java.io.Serializable;
import java.util.concurrent.locks.ReadWriteLock;

/** Takes the place of the JDK's class of this name. Nothing may ask who holds it. */
public class ReentrantReadWriteLock implements ReadWriteLock, Serializable {
  public static class ReadLock extends ErasedLock {
    ReadLock(long id) {
      super(id);
    }

    @Override
    int batonKind() {
      return LockHolds.READ;
    }
  }

  public static class WriteLock extends ErasedLock {
    WriteLock(long id) {
      super(id);
    }

    @Override
    int batonKind() {
      return LockHolds.WRITE;
    }
  }

  private final ReadLock readLock;
  private final WriteLock writeLock;

  public ReentrantReadWriteLock() {
    long id = LockHolds.newId();
    readLock = new ReadLock(id);
    writeLock = new WriteLock(id);
    LockHolds.pair(readLock, writeLock);
  }

  public ReentrantReadWriteLock(boolean isFair) {
    this();
  }

  @Override
  public ReadLock readLock() {
    return readLock;
  }

  @Override
  public WriteLock writeLock() {
    return writeLock;
  }
}
