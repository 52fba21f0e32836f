package baton.steps.calls;

/** A call was accepted under one version of the application, and does not fit the one it met. */
public final class StaleCall extends RuntimeException {
  StaleCall(String problem) {
    super("the call no longer fits the deployed application: " + problem, null, false, false);
  }
}
