package baton.abi.run;

import baton.Entity;

/**
 * The call of an entity's workflow method, on its way to that entity. It needs no {@link
 * BoundaryFrame} beneath it, because nothing is transferred: no other entity holds the arguments,
 * and the result becomes JSON without leaving the entity.
 */
final class WorkflowCallFrame extends Frame {
  private Object[] arguments;

  WorkflowCallFrame(Object[] arguments) {
    super(WORKFLOW_CALL);
    this.arguments = arguments;
  }

  /** Calls the transaction's workflow, here or at its target. May suspend. */
  static Object invoke(Execution execution, Object[] arguments) {
    int endpoint = execution.transaction.endpoint;
    if (!execution.program.endpoint(endpoint).isStatic()) {
      Entity target = (Entity) arguments[0];
      if (!execution.moveTo(execution.typeOf(target), target.key(), false)) {
        execution.suspendWith(new WorkflowCallFrame(arguments));
        return null;
      }
      execution.callCount++;
    }
    return invokeHere(execution, arguments);
  }

  /** A wake or an answer for an entity that is gone has nothing to do. */
  private static Object invokeHere(Execution execution, Object[] arguments) {
    int endpoint = execution.transaction.endpoint;
    return execution.program.endpoint(endpoint).isInternal() && execution.cell.entity == null
        ? Boolean.FALSE
        : execution.program.invoke(endpoint, arguments);
  }

  @Override
  public Object resume() {
    return invokeHere(Execution.current(), arguments);
  }

  @Override
  public void write(FrameWriter out) {
    out.writeObjects(arguments);
  }

  @Override
  public void read(FrameReader in) {
    arguments = in.readObjects();
  }
}
