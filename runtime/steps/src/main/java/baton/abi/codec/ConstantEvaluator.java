package baton.abi.codec;

/** Runs the application's code for those of its constants that compute a value on first use. */
public interface ConstantEvaluator {
  /** The getter threw or aborted, or it needs a request or an entity. */
  Object FAILED = new Object();

  boolean mayBeLazy(Object constant);

  /** Calls its getter, and returns the result or {@link #FAILED}. */
  Object valueOf(Object constant);

  /**
   * Records whether the constant has been evaluated, and so differs from one whose getter was never
   * called.
   */
  void setEvaluated(Object constant, boolean isEvaluated);
}
