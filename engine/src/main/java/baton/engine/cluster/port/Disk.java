package baton.engine.cluster.port;

import baton.engine.state.Change;
import baton.engine.state.Store;
import java.util.List;
import java.util.function.Consumer;

/**
 * A worker's local store, which is only a cache of the log. The worker's thread reads it while jobs
 * write it. Nothing needs a sync: a crash may lose the latest writes and erasures, so long as it
 * keeps all those before any that it keeps. Any exception stops the worker.
 *
 * <p>The worker keeps its own stamps here too, under the partition number 65535.
 */
public interface Disk extends Store {
  /** Applies the changes in order. The same key may come twice. */
  void write(List<Change> changes);

  /** Visits each key that begins with that partition number. Writes may go on meanwhile. */
  void scan(int partition, Consumer<Change> visitor);

  /** Removes every key of the partitions from the first up to, but without, the second. */
  void erase(int fromPartition, int toPartition);
}
