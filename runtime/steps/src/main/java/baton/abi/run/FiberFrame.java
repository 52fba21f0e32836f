package baton.abi.run;

/**
 * Represents all the Java frames of a paused {@link Fiber} in a continuation. A Java stack cannot
 * be sent, so it always parks.
 */
final class FiberFrame extends Frame {
  private final Fiber fiber;

  FiberFrame(Fiber fiber) {
    super(NEVER_SENT);
    this.fiber = fiber;
  }

  /** Continues the step that was paused on the fiber. That step sets the answer itself. */
  @Override
  public Object resume() {
    Execution.current().fiber = fiber;
    fiber.run();
    return SAME_ANSWER;
  }

  /** Frees the fibers in a chain of frames that will never be resumed. */
  static void discardAll(Frame top) {
    for (Frame frame = top; frame != null; frame = frame.caller) {
      if (frame instanceof FiberFrame paused) {
        paused.fiber.discard();
      }
    }
  }
}
