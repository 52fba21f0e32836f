package baton.cli.remote;

import java.time.Duration;

/**
 * Bounds a job's calls in flight to about what the cluster answers in a second. More would only
 * queue there, be sent again, and go on running long after the command has been stopped.
 */
final class CallWindow {
  private static final int SMALLEST = 100;

  /** As many as the client sends at once. */
  private static final int LARGEST = 32_000;

  private static final long PROMPT_NANOS = Duration.ofSeconds(1).toNanos();

  private final int largest;
  private int size;
  private int inFlight;

  /** It never lets more than that many be in flight. */
  CallWindow(int limit) {
    largest = Math.min(limit, LARGEST);
    size = Math.min(SMALLEST, largest);
  }

  /**
   * The first index that may not be sent while the call at this one is unanswered. Later versions
   * must search at least as far, or they would miss calls that an earlier one has made.
   */
  static int endFrom(int index) {
    return index + Math.clamp(index, SMALLEST, LARGEST);
  }

  synchronized boolean isFull() {
    return inFlight >= size;
  }

  synchronized void noteSent() {
    inFlight++;
  }

  /** Prompt replies double the window with each round trip. */
  synchronized void noteEnded(long waitNanos) {
    inFlight--;
    size =
        Math.clamp(
            size + (waitNanos < PROMPT_NANOS ? 1 : -1), Math.min(SMALLEST, largest), largest);
  }
}
