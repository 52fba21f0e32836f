package baton.engine.cluster.port;

import java.util.function.Consumer;

/**
 * One connection to a <em>spool</em>, which is a stream with a single copy, on one log node. It
 * connects at its first call, and never again. So all its calls reach the same run of that node's
 * process, and once one has failed all later ones do. After a restart, a spool also has what the
 * others had, at any offset.
 *
 * <p>Jobs call it, one at a time. Every method but {@link #close} blocks, and throws {@link
 * LogUnavailable} once its node has been silent for about two seconds.
 */
public interface Spool extends AutoCloseable {
  /**
   * Spools commit a record only within this long after it was sent. A log node that restarts waits
   * as long before it copies its peers' spools, so it finds all that it has helped to commit. Only
   * peers of 0.4.0 need that, since later ones seal their spools before they are copied.
   */
  long COMMIT_MILLIS = 500;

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
   */
  void visitFrom(long offset, Consumer<Log.Entry> records, Consumer<SpoolNote> notes);

  /** Allows the records before that offset to be dropped. */
  void trim(long beforeOffset);

  /** Any thread may call it, at any time. */
  @Override
  void close();
}
