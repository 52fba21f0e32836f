package baton.server.disk;

import java.util.concurrent.locks.StampedLock;

/**
 * Keeps files mapped while they are read. The writer excludes readers only to switch a few fields,
 * never for its work, and then knows that no reader still has what it took away.
 */
final class ReadLock {
  private final StampedLock lock = new StampedLock();

  long acquire() {
    return lock.readLock();
  }

  void release(long stamp) {
    lock.unlockRead(stamp);
  }

  void excludeReaders(Runnable switchFields) {
    long stamp = lock.writeLock();
    try {
      switchFields.run();
    } finally {
      lock.unlockWrite(stamp);
    }
  }
}
