package baton.engine.cluster.port;

import java.util.function.Consumer;

/**
 * One connection to a <em>spool</em>, which is a stream with a single copy, on one log node. It
 * connects at its first call, and never again. So all its calls reach the same run of that node's
 * process, and once one has failed all later ones do. After a restart, its records may be at other
 * offsets.
 *
 * <p>Jobs call it, one at a time. Every method but {@link #close} blocks, and throws {@link
 * LogUnavailable} once its node has been silent for about two seconds.
 */
public interface Spool extends AutoCloseable {
  /**
   * If two connections give the same number, the spool has kept all that it acknowledged between
   * them. A restart of its node changes it, and so does Kafka's fencing, which a {@link SpoolNote}
   * tells apart.
   */
  long epoch();

  /** Whether Kafka has fenced its node in this epoch. It can then only be read. */
  boolean isFenced();

  /** Returns the offset once the record is durable. After a failure it may still appear, once. */
  long append(byte[] record);

  /** Likewise, but no earlier record shares its file, so that a trim up to it erases them all. */
  long appendInNewFile(byte[] record);

  /**
   * Visits every record from that offset, or from the first untrimmed one if that is later.
   *
   * @param notes gets those that the spool's own node has written
   * @return the offset at which the spool ends
   */
  long visitFrom(long offset, Consumer<Log.Entry> records, Consumer<SpoolNote> notes);

  /** Allows the records before that offset to be dropped. */
  void trim(long beforeOffset);

  /** Any thread may call it, at any time. */
  @Override
  void close();
}
