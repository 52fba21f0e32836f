package baton.engine.cluster.control;

import baton.engine.cluster.port.FatalException;
import baton.engine.cluster.settings.Settings;
import baton.steps.bytes.Tag;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The leader's values of the settings that all members of its generation must share. It is logged
 * in one record with the roster, and travels with it.
 */
@Tag(1)
public record AgreedSettings(@Tag(1) List<Value> values) implements ControlEntry {
  public static final String ALLOCATED_BYTES = "allocatedBytes";

  public record Value(@Tag(1) String name, @Tag(2) String text) {}

  public static AgreedSettings of(SortedMap<String, String> values) {
    return new AgreedSettings(
        values.entrySet().stream().map(each -> new Value(each.getKey(), each.getValue())).toList());
  }

  /**
   * Throws {@link FatalException} unless a heap of that size holds the leader's largest
   * transaction, which any member may have to run or replay.
   */
  public void requireFitIn(long heapBytes) {
    long allocatedBytes = Long.parseLong(toMap().get(ALLOCATED_BYTES));
    long minHeapBytes = Settings.minHeapBytesFor(allocatedBytes);
    if (heapBytes < minHeapBytes) {
      throw new FatalException(
          ("The leader's allocatedBytes needs a heap of %d MB; give this worker more, or lower"
                  + " that limit on the others.")
              .formatted(minHeapBytes >> 20));
    }
  }

  public Map<String, String> toMap() {
    Map<String, String> map = new TreeMap<>();
    values.forEach(value -> map.put(value.name(), value.text()));
    return map;
  }
}
