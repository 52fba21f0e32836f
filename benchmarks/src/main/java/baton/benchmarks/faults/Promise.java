package baton.benchmarks.faults;

/** What Baton promises, in the order in which its documents number them. */
public enum Promise {
  DURABLE("What was acknowledged survives."),
  SERIAL("Results equal a serial run of the original code."),
  ONCE("A request ID takes effect once, and retries get the first reply."),
  VISIBLE("What is sent after an acknowledgment sees its effect."),
  WHOLE("Every request is answered in the end, and none is half-applied.");

  private final String sentence;

  Promise(String sentence) {
    this.sentence = sentence;
  }

  @Override
  public String toString() {
    return ordinal() + 1 + ". " + sentence;
  }
}
