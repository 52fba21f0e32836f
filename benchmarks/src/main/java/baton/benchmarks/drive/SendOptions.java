package baton.benchmarks.drive;

import java.time.Duration;

/**
 * How a sender sends.
 *
 * @param batchSize the most requests in one HTTP call; 1 uses {@code /v1/call}
 * @param linger how long a request may wait for others to share its call
 * @param inFlight the most requests without a final answer; later ones wait, with their clocks
 *     running
 * @param timeout how long to go on without any final answer before giving up
 * @param retries whether a request that is refused or lost is sent again.
 */
public record SendOptions(
    int batchSize, Duration linger, int inFlight, Duration timeout, boolean retries) {
  public static final int LARGEST_BATCH = 100;

  public SendOptions(int batchSize, Duration linger, int inFlight, Duration timeout) {
    this(batchSize, linger, inFlight, timeout, true);
  }

  /** For a flood, whose buyers come however many others wait, and leave if they are refused. */
  public SendOptions ofAFlood() {
    return new SendOptions(batchSize, linger, Integer.MAX_VALUE, timeout, false);
  }

  SendOptions sharedBy(int senders) {
    return new SendOptions(batchSize, linger, Math.ceilDiv(inFlight, senders), timeout, retries);
  }
}
