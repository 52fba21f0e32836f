package baton.abi.run;

import baton.Entity;
import baton.NotFound;
import baton.abi.Cell;
import java.util.Optional;

/** {@code Entity.get} or {@code Entity.find}, on its way to the worker that owns the key. */
final class LookupFrame extends Frame {
  LookupFrame(int site) {
    super(site);
  }

  @Override
  public Object resume() {
    Execution execution = Execution.current();
    return site == GET ? get(execution, execution.cell) : find(execution, execution.cell);
  }

  static Entity get(Execution execution, Cell cell) {
    if (cell.entity == null) {
      throw new NotFound(cell.toString());
    }
    return execution.stubs.stub(cell.type, cell.key);
  }

  static Optional<Entity> find(Execution execution, Cell cell) {
    return cell.entity == null ? Optional.empty() : Optional.of(get(execution, cell));
  }
}
