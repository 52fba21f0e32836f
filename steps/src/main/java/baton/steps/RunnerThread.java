package baton.steps;

/** The best thread for visits: it finds its context without a look-up, and has a deep stack. */
public class RunnerThread extends Thread {
  /** Room for the deepest call that the limits allow, with JDK frames between all of its levels. */
  public static final long STACK_BYTES = 16 << 20;

  Context context;

  public RunnerThread(String name, Runnable task) {
    super(null, task, name, STACK_BYTES);
  }
}
