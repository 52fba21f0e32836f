package baton.steps.journal;

import baton.Entity;
import baton.steps.Cell;
import baton.steps.Undo;
import baton.steps.meter.Meter;

/** The signatures that the runner needs. Undo is not written yet. */
public final class Journal implements Undo {
  public Journal(Meter meter) {}

  public void create(Cell cell, Entity entity) {
    cell.entity = entity;
  }

  @Override
  public int mark() {
    return 0;
  }

  @Override
  public void revert(int fromMark, int toMark) {
    throw new UnsupportedOperationException("Undo is not written yet.");
  }

  @Override
  public void clear() {}
}
