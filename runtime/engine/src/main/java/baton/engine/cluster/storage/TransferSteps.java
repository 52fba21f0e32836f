package baton.engine.cluster.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Cuts a long transfer into steps, which bounds its memory and the time of each call to the log.
 */
public final class TransferSteps {
  private static final int GROUP_BYTES = 8 << 20;

  private TransferSteps() {}

  static <T> List<List<T>> of(List<T> items, ToIntFunction<T> bytesOf) {
    return of(items, bytesOf, GROUP_BYTES);
  }

  public static <T> List<List<T>> of(List<T> items, ToIntFunction<T> bytesOf, long groupBytes) {
    List<List<T>> groups = new ArrayList<>();
    long bytes = groupBytes;
    for (T item : items) {
      if (bytes >= groupBytes) {
        groups.add(new ArrayList<>());
        bytes = 0;
      }
      groups.getLast().add(item);
      bytes += bytesOf.applyAsInt(item);
    }
    return groups;
  }
}
