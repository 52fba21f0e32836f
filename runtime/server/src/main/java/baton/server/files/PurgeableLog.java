package baton.server.files;

import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.Streams;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * A log whose trimmed records can be made to leave its files, which trimming alone does not
 * promise.
 */
public interface PurgeableLog extends Log {
  /**
   * Brings the files that an earlier release wrote up to date. It may append, so only a leader that
   * serves calls it.
   */
  default void finishUpgrade() throws InterruptedException {}

  /**
   * For each stream, the end of the records that a retention time could expire, since an earlier
   * release wrote them. It is zero if there are none.
   */
  default long[] expirableEnds() throws InterruptedException {
    return new long[Streams.COUNT];
  }

  /**
   * Keeps later records out of the files that hold those so far. Returns an offset for each stream,
   * which a trim must reach to free those files.
   */
  long[] beginNewFiles() throws InterruptedException;

  /** The log nodes that have a spool of this log, whether or not it is open. */
  default List<Integer> nodesWithSpools() throws InterruptedException {
    return List.of();
  }

  /** The other topics of Baton's on the same log nodes, such as the one before a restore. */
  default List<String> otherTopics() throws InterruptedException {
    return List.of();
  }

  /**
   * Keeps every append that was sent before this call from arriving after it. Returns the log nodes
   * that did not confirm that.
   */
  default List<String> shutOutEarlierAppends() {
    return List.of();
  }

  /** How many {@code damaged-*} files each log node keeps. Empty for one that does not say. */
  default Map<String, OptionalLong> setAsideCounts() {
    return Map.of();
  }

  /** Returns once no file holds a record that was trimmed that far. */
  void eraseTrimmed() throws InterruptedException;
}
