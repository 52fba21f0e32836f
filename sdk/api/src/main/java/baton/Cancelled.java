package baton;

/**
 * Thrown by the wait of a {@link Run} that has been cancelled, with the run's name as its message.
 * It is the one exception that commits when it leaves {@link Run#run}.
 */
public final class Cancelled extends RuntimeException {
  public Cancelled() {}

  public Cancelled(String name) {
    super(name);
  }
}
