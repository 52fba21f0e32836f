package baton.engine.schedule;

import baton.steps.Cell;
import baton.steps.EntityType;
import baton.steps.Runner;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * This worker's lasting copies of constant entities, such as a catalogue's. No entity is ever
 * deleted, so one that has settled is right for every later transaction, and needs no timeline.
 */
final class Replicas {
  /** From all workers together, so that a burst of reads cannot slow a batch by much. */
  private static final int MOST_SPREAD_PER_PREFIX = 4096;

  /** Once full, they are kept this long, and then make way for those that are wanted by then. */
  private static final int PREFIXES_WHILE_FULL = 4096;

  private static final int OVERHEAD_BYTES = 200;

  private final Runner runner;
  private final long mostBytes;
  private final int workerCount;
  private final boolean hasConstantTypes;
  private final List<Map<String, Cell>> byType;
  private long bytes;
  private int prefixesSinceFull;

  Replicas(List<EntityType> types, Runner runner, int workerCount, long mostBytes) {
    this.runner = runner;
    this.mostBytes = mostBytes;
    this.workerCount = workerCount;
    hasConstantTypes = types.stream().anyMatch(EntityType::isConstant);
    byType = types.stream().<Map<String, Cell>>map(_ -> new HashMap<>()).toList();
  }

  /** Returns null if there is none here. */
  Cell find(EntityType type, String key) {
    return type.isConstant() ? byType.get(type.number()).get(key) : null;
  }

  /** Sends everyone the constant entities that this prefix has had to ask their owner for. */
  void spread(Timelines timelines, Outbox outbox) {
    if (!hasConstantTypes || workerCount == 1 || isFull()) {
      return;
    }
    timelines.inPrefix().stream()
        .filter(it -> it.type.isConstant() && !it.isBorrowed && it.lastWrite == null)
        .filter(it -> timelines.encode(it) != Timeline.ABSENT && it.isSmall())
        .limit(Math.ceilDiv(MOST_SPREAD_PER_PREFIX, workerCount))
        .forEach(it -> outbox.replica(it, it.encoded));
  }

  void add(EntityType type, String key, byte[] state) {
    if (!isFull() && find(type, key) == null) {
      Cell cell = new Cell(type, key);
      cell.entity = runner.decode(type, key, state);
      byType.get(type.number()).put(key, cell);
      bytes += state.length + OVERHEAD_BYTES;
    }
  }

  void prefixSettled() {
    if (isFull() && ++prefixesSinceFull == PREFIXES_WHILE_FULL) {
      byType.forEach(Map::clear);
      bytes = 0;
      prefixesSinceFull = 0;
    }
  }

  private boolean isFull() {
    return bytes >= mostBytes;
  }
}
