package baton.server.feed;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.Semaphore;

/**
 * Lets only a few of a worker's readers hold a large value at a time. Each makes several copies of
 * its line, and all the readers of a live feed come to the same value at once.
 */
public final class LargeValues {
  /** Above an ordinary part of a delta. Every reader may hold this much. */
  static final int MIN_BYTES = 2 << 20;

  private static final long HEAP_BYTES_FOR_A_TURN = 1L << 30;

  private final Semaphore turns;

  public LargeValues(long heapBytes) {
    turns = new Semaphore(Math.clamp(heapBytes / HEAP_BYTES_FOR_A_TURN, 1, 64), true);
  }

  /**
   * An entity's stored form ends with its decoded size, which may be thousands of times its length.
   * That number's start is not marked, so this may err towards large.
   */
  static boolean mayBeLarge(byte[] stored) {
    long size = 0;
    for (int at = stored.length - 1; at >= 0 && size < MIN_BYTES; at--) {
      if (at < stored.length - 1 && stored[at] >= 0) {
        break;
      }
      size = size << 7 | (stored[at] & 0x7F);
    }
    return size >= MIN_BYTES;
  }

  /** One reader's claim, which it holds at most once. */
  final class Turn implements AutoCloseable {
    private boolean isHeld;

    void take() throws IOException {
      try {
        if (!isHeld) {
          turns.acquire();
          isHeld = true;
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }

    @Override
    public void close() {
      if (isHeld) {
        isHeld = false;
        turns.release();
      }
    }
  }
}
