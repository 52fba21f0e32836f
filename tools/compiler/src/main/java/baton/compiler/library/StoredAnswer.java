package baton.compiler.library;

import baton.RunStatus;

/** Takes the place of {@link baton.Answer}. */
public final class StoredAnswer<A> {
  private boolean isReady;
  private A value;

  StoredAnswer() {}

  public boolean isReady() {
    return isReady;
  }

  public A get() {
    if (!isReady) {
      throw new IllegalStateException(RunStatus.PROBLEM_WITH_ANSWER);
    }
    return value;
  }

  @Override
  public String toString() {
    return isReady ? "Answer[" + value + "]" : "Answer.pending";
  }

  void fill(A answer) {
    value = answer;
    isReady = true;
  }
}
