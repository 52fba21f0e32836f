package baton.server.disk;

import java.util.concurrent.locks.StampedLock;

/**
 * Keeps the store's writer from unmapping a file that is being read. The writer holds it only to
 * switch a few fields, never during its work. After that no reader can still be using what the old
 * fields pointed to.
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
