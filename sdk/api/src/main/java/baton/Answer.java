package baton;

/**
 * The answer to an effect that a {@link Run} has asked. It is filled however late it comes.
 *
 * @param <A> what the receiver answers, or {@code Void}
 */
public final class Answer<A> {
  private boolean isReady;
  private A value;

  Answer() {}

  public boolean isReady() {
    return isReady;
  }

  /**
   * @throws IllegalStateException until the answer has come
   */
  public A get() {
    if (!isReady) {
      throw new IllegalStateException(RunStatus.PROBLEM_WITH_ANSWER);
    }
    return value;
  }

  /** The text has no address in it, since it must be the same on every worker. */
  @Override
  public String toString() {
    return isReady ? "Answer[" + value + "]" : "Answer.pending";
  }

  @SuppressWarnings("unchecked")
  void fill(Object answer) {
    value = (A) answer;
    isReady = true;
  }

  void empty() {
    value = null;
    isReady = false;
  }
}
