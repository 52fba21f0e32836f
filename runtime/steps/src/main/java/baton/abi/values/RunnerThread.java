package baton.abi.values;

/**
 * The thread that a runner should run on. It keeps the current {@link Context} in a field, which is
 * quicker than a {@code ThreadLocal}, and its stack is deep enough for all that the limits allow.
 */
public class RunnerThread extends Thread {
  /**
   * Room for the deepest call that the limits allow, even if each level has the longest allowed
   * chain of the JDK's own frames beneath it. Only the part that is used takes memory.
   */
  private static final long STACK_BYTES = 256 << 20;

  Context context;

  public RunnerThread(String name, Runnable task) {
    super(null, task, name, STACK_BYTES);
  }
}
