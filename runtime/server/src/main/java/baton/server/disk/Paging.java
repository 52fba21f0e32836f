package baton.server.disk;

import baton.engine.state.HashedKey;
import baton.server.memory.PageRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Tells which keys the system has paged out, and brings them back. Asking the system costs more
 * than a read from memory, so only a sample of keys is checked until one is found to be missing.
 * The sample is one key in many, and the next few after each slow read.
 */
final class Paging {
  static final int KEYS_FOR_A_SAMPLE = 128;

  /** Checking this many keys takes about as long as a dozen waits for a quick disk. */
  private static final int CHECKS_AFTER_A_MISS = 4_096;

  /** A thread that loses its core is as slow, so these checks must cost far less than the wait. */
  private static final int CHECKS_AFTER_A_SLOW_READ = 32;

  static final long SLOW_READ_NANOS = 500_000;

  /**
   * For each fetch, of which a few run side by side. That fills a disk's own queue. Every reply
   * waits for a write to the same disk, which would stand behind all of a longer one.
   */
  private static final int READS_IN_FLIGHT = 16;

  /** What a look-up reads, in order. Each tells where the next lies. */
  enum Step {
    INDEX,
    START_OF_RECORD,
    REST_OF_RECORD
  }

  private static final List<Step> STEPS = List.of(Step.values());

  private final IndexTables tables;

  // A race on these only changes which keys are checked.
  private int askedCount;
  private int dueChecks;

  Paging(IndexTables tables) {
    this.tables = tables;
    // Linking the system call takes many milliseconds, which the first reader must not pay.
    boolean _ = new PageRange(0, 0).isInMemory();
  }

  boolean isInMemory(HashedKey key) throws StoreCorrupted {
    if (dueChecks <= 0 && ++askedCount % KEYS_FOR_A_SAMPLE != 0) {
      return true;
    }
    boolean isInMemory = hasAllPagesOf(key);
    dueChecks = isInMemory ? Math.max(0, dueChecks - 1) : CHECKS_AFTER_A_MISS;
    return isInMemory;
  }

  /** Notes how long a group of keys took to read. */
  void readTook(long nanos) {
    if (nanos >= SLOW_READ_NANOS) {
      dueChecks = Math.max(dueChecks, CHECKS_AFTER_A_SLOW_READ);
    }
  }

  /**
   * The disk gets the reads of several keys at once, and no lock is held while they wait. Asking
   * for a page that is in memory costs no more than asking whether it is.
   */
  void fetch(List<HashedKey> keys) throws StoreCorrupted {
    for (Step step : STEPS) {
      Queue<PageRange> requested = new ArrayDeque<>();
      for (HashedKey key : keys) {
        if (tables.pagesOf(key, step) instanceof PageRange range) {
          if (requested.size() == READS_IN_FLIGHT) {
            requested.remove().await();
          }
          range.request();
          requested.add(range);
        }
      }
      requested.forEach(PageRange::await);
    }
  }

  private boolean hasAllPagesOf(HashedKey key) throws StoreCorrupted {
    for (Step step : STEPS) {
      if (tables.pagesOf(key, step) instanceof PageRange range && !range.isInMemory()) {
        return false;
      }
    }
    return true;
  }
}
