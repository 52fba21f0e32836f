package baton.abi.run;

import baton.abi.Cell;

/**
 * Marks the place in a continuation where one entity called another. When the callee returns, it
 * transfers the result and makes the caller's entity current again. The frames between two
 * boundaries belong to one entity and may share mutable objects, so they travel or park together.
 */
final class BoundaryFrame extends Frame {
  /**
   * The caller's cell. It is not written into messages, because a frame that needs its entity's
   * state parks and never travels.
   */
  final Cell cell;

  BoundaryFrame(Cell cell) {
    super(BOUNDARY);
    this.cell = cell;
  }

  @Override
  public Object resume() {
    Execution execution = Execution.current();
    if (execution.thrown != null) {
      execution.thrown = execution.leaveThrowing(execution.thrown, cell);
    } else {
      execution.answer = execution.transferResult(execution.answer);
      execution.leave(cell);
    }
    return SAME_ANSWER;
  }
}
