package baton;

/**
 * Baton's own reason for ending a request with no effect. Compiled code cannot catch it: no catch
 * or finally block runs on its way out.
 */
public abstract class Abort extends Error {
  protected Abort(String message) {
    super(message);
  }
}
