package baton.engine.cluster.port;

import java.util.List;

/**
 * One connection to a <em>spool</em>, which is a stream with a single copy, on one log node. It
 * connects at its first call, and never again. So all its calls reach the same run of that node's
 * process, and once one has failed all later ones do.
 *
 * <p>Jobs call it, one at a time. Every method but {@link #close} blocks, and throws {@link
 * LogUnavailable} if it has not succeeded within about two seconds.
 */
public interface Spool extends AutoCloseable {
  /**
   * If two connections give the same number, the spool has kept all that it acknowledged between
   * them. A restart of its node changes it.
   */
  long epoch();

  /** Returns the offset once the record is durable. After a failure it may still appear, once. */
  long append(byte[] record);

  /** Likewise, but no earlier record shares its file, so that a trim up to it erases them all. */
  long appendInNewFile(byte[] record);

  /** Every record from that offset, or from the first untrimmed one if that is later. */
  List<byte[]> readFrom(long offset);

  /** Allows the records before that offset to be dropped. */
  void trim(long beforeOffset);

  /** Any thread may call it, at any time. */
  @Override
  void close();
}
