package baton.engine.batch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What one worker holds of the parts that it reads for a replay. Many workers may have written
 * them, so it keeps only as many of the earliest calls as fit. The parts are read again for the
 * rest.
 */
public final class ReplayInput {
  /** About what a call or a key takes on the heap beyond its bytes. */
  private static final int OVERHEAD_BYTES = 100;

  private final long firstPosition;
  private final long maxBytes;
  private final List<BatchPart.LoggedCall> calls = new ArrayList<>();
  private final List<BatchPart.LoggedKey> keys = new ArrayList<>();
  private final List<BatchPart.StruckCall> strikes = new ArrayList<>();
  private final Set<BatchPart.UndigestedKey> undigested = new HashSet<>();
  private long endPosition;
  private long callBytes;
  private long keyBytes;

  /** The calls and the keys may each take {@code maxBytes}. */
  public ReplayInput(long firstPosition, long endPosition, long maxBytes) {
    this.firstPosition = firstPosition;
    this.endPosition = endPosition;
    this.maxBytes = maxBytes;
  }

  public static long bytesOf(BatchPart.LoggedCall logged) {
    byte[] error = logged.note() == null ? null : logged.note().error();
    return OVERHEAD_BYTES
        + (long) logged.call().requestId().length()
        + logged.call().call().length
        + (error == null ? 0 : error.length);
  }

  public void add(BatchPart part) {
    for (BatchPart.LoggedCall logged : part.calls()) {
      if (covers(logged.position())) {
        calls.add(logged);
        callBytes += bytesOf(logged);
      }
    }
    for (BatchPart.LoggedKey logged : part.keys()) {
      keyBytes += OVERHEAD_BYTES + logged.key().length();
      if (hasAllKeys()) {
        keys.add(logged); // Keys only save round trips, so any may be left out.
      }
    }
    part.strikes().stream().filter(struck -> covers(struck.position())).forEach(strikes::add);
    undigested.addAll(part.undigested());
    if (callBytes > maxBytes) {
      calls.sort(Comparator.comparingLong(BatchPart.LoggedCall::position));
      while (callBytes > maxBytes && calls.getLast().position() > calls.getFirst().position()) {
        endPosition = calls.getLast().position();
        callBytes -= bytesOf(calls.removeLast());
      }
      strikes.removeIf(struck -> !covers(struck.position()));
    }
  }

  /** It has all that its parts say of the positions from the first up to this one. */
  public long endPosition() {
    return endPosition;
  }

  public boolean hasAllKeys() {
    return keyBytes <= maxBytes;
  }

  public List<BatchPart.LoggedCall> calls() {
    return calls;
  }

  public List<BatchPart.LoggedKey> keys() {
    return keys;
  }

  public List<BatchPart.StruckCall> strikes() {
    return strikes;
  }

  public Set<BatchPart.UndigestedKey> undigested() {
    return undigested;
  }

  private boolean covers(long position) {
    return position >= firstPosition && position < endPosition;
  }
}
