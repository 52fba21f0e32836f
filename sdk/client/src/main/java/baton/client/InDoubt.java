package baton.client;

/** No answer came in time. The call may or may not have run, and sending it again is safe. */
public final class InDoubt extends RuntimeException {
  private final String id;

  InDoubt(String id, String lastProblem) {
    super("no answer to request " + id + ": " + lastProblem);
    this.id = id;
  }

  public String id() {
    return id;
  }
}
