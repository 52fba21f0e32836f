package baton.engine.run;

import baton.steps.Runner;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * What one heavy call has added to its objects. The limit on allocation does not bound that: a text
 * that is passed to thousands of entities is allocated once, and stored by each.
 *
 * <p>It follows the objects' upper bounds, and measures them only when those pass the limit.
 */
public final class Growth {
  /** {@code boundBytes} is the bound that the estimate was last brought up to date with. */
  private record Size(long boundBytes, long estimatedBytes) {}

  private static final Size UNSEEN = new Size(0, 0);

  private final StepExecutor executor;
  private final long limitBytes;
  private final Map<ValueSlot, Size> sizes = new IdentityHashMap<>(2);
  private ValueSlot current;
  private long estimatedBytes;
  private long measuredBytes;

  public Growth(StepExecutor executor, long limitBytes) {
    this.executor = executor;
    this.limitBytes = limitBytes;
  }

  /** Control is passing to that object. The one that it leaves has its bound up to date. */
  public void entered(ValueSlot slot) {
    noteCurrent();
    current = slot;
  }

  private void noteCurrent() {
    if (current != null) {
      note(current);
    }
  }

  private void note(ValueSlot slot) {
    long boundBytes = beyondItsShare(slot, executor.sizeBound(slot));
    Size before = sizes.getOrDefault(slot, UNSEEN);
    // An entity that is being made has no real bound yet.
    if (boundBytes != before.boundBytes && boundBytes <= Integer.MAX_VALUE) {
      // A bound falls only when its entity has been measured.
      long slackBytes =
          boundBytes < before.boundBytes ? 0 : before.boundBytes - before.estimatedBytes;
      sizes.put(slot, new Size(boundBytes, boundBytes - slackBytes));
      estimatedBytes += boundBytes - slackBytes - before.estimatedBytes;
    }
  }

  /** Once true, it stays so. */
  public boolean isOverLimit() {
    noteCurrent();
    if (measuredBytes <= limitBytes
        && estimatedBytes > Math.max(limitBytes, measuredBytes + limitBytes / 4)) {
      sizes.replaceAll(
          (slot, size) -> new Size(size.boundBytes, beyondItsShare(slot, executor.measure(slot))));
      measuredBytes = sizes.values().stream().mapToLong(Size::estimatedBytes).sum();
      estimatedBytes = measuredBytes;
    }
    return measuredBytes > limitBytes;
  }

  /** The scheduler has made room for the object as it was. */
  public static long beyondItsShare(ValueSlot slot, long bytes) {
    return Math.max(0, bytes - (long) Runner.HEAP_BYTES_FOR_A_STORED_BYTE * slot.memoryBytes());
  }
}
