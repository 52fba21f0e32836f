package baton;

/** Thrown on looking up an entity that was never created. The message is its name. */
public class NotFound extends RuntimeException {
  public NotFound(String name) {
    super(name);
  }
}
