package baton.steps;

import baton.abi.Cell;
import baton.abi.EntityType;

/**
 * What running steps need from the worker that they run on: the entities, each in its {@link Cell}.
 *
 * <p>At any moment at most one cell is current, and steps touch no other entity's state. So the
 * host attributes to that entity whatever is journalled meanwhile, and if nothing is, knows that it
 * was only read. A visit begins and ends with no current cell. On entering a cell, the host may
 * decode its state.
 */
public interface Host {
  /** This worker's number, which is the return address of the frames that park here. */
  int worker();

  /**
   * The transaction's place in the serial order, for a step whose result depends on it. A host that
   * does not know it yet may answer anything, but must then not let that run count.
   */
  default long position(Facts facts) {
    return facts.position();
  }

  /**
   * Says whose visit this is, before any of the application's code runs in it.
   *
   * @param workflow its class and method
   */
  default void visiting(String requestId, String workflow) {}

  /**
   * Whether this visit's limits are a budget below the logged ones, so that a run which exceeds
   * them is tried again elsewhere. It may then also be stopped for work that depends on this
   * worker's cache.
   */
  default boolean isUnderBudget() {
    return false;
  }

  /**
   * The visit ends as over a limit once its {@link Runner.Usage#walkedBytes} pass this. That may
   * not happen on another worker, so no replay may be expected to find the same outcome.
   */
  default long maxWalkedBytes(Facts facts) {
    return isUnderBudget() ? facts.limits().allocatedBytes() : Long.MAX_VALUE;
  }

  /**
   * Asked whenever control leaves an entity or the workflow. If what the transaction has stored no
   * longer fits this worker, the run ends as over a limit, and the host must not use its outcome.
   */
  default boolean isOutgrown() {
    return false;
  }

  /**
   * Whether a call to that entity would be sent on. If not, its {@link Outcome.Call} has an empty
   * message, and the transaction cannot be resumed.
   */
  default boolean sendsCallTo(EntityType type, String key) {
    return true;
  }

  /**
   * The visit's transaction is about to take so much memory that it could fill the heap. If the
   * host says no, the run ends as over a limit, and the host must not use its outcome.
   */
  default boolean allowsHeavy() {
    return true;
  }

  /**
   * Whether a visit may be stopped because the heap is nearly full. It then ends as over a limit
   * with {@link Runner#foundHeapFull}, and the host must not use its outcome.
   */
  default boolean guardsHeap() {
    return false;
  }

  /** Makes that cell current. If it is on another worker, returns null and changes nothing. */
  Cell enter(EntityType type, String key);

  /** Like {@link #enter}, when a constructor is about to run there. */
  default Cell enterToCreate(EntityType type, String key) {
    return enter(type, key);
  }

  /**
   * Makes current a cell that this transaction entered before, or none if it is null: after a
   * nested call returns, and before a parked frame resumes.
   */
  void reenter(Cell cell);
}
