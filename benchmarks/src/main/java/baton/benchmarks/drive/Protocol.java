package baton.benchmarks.drive;

/**
 * How a driver talks to the workers.
 *
 * @param streams whether it asks for each reply of a batch as soon as that is known. A worker of
 *     0.3 still answers with the whole array
 */
public record Protocol(boolean usesHttp2, boolean streams) {
  public static final Protocol USUAL = new Protocol(false, true);
}
