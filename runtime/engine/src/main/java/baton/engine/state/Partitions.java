package baton.engine.state;

/** The fixed number of parts that a {@link Partitioner} spreads keys over. */
public final class Partitions {
  public static final int COUNT = 4096;

  private Partitions() {}
}
