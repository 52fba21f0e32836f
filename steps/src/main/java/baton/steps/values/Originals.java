package baton.steps.values;

import baton.steps.Cell;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The objects that entities on one worker have shown in one transaction. They wait with its frames.
 */
public final class Originals {
  /** The worker that began to show things before this one did. A pin follows these links. */
  final int earlierWorker;

  final Map<Cell, Map<Long, Object>> byCell = new LinkedHashMap<>();

  Originals(int earlierWorker) {
    this.earlierWorker = earlierWorker;
  }

  /** What that entity has shown, by number. */
  Map<Long, Object> of(Cell cell) {
    return byCell.computeIfAbsent(cell, _ -> new HashMap<>());
  }
}
