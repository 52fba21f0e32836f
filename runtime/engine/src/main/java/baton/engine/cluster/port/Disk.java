package baton.engine.cluster.port;

import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.DatedIds;
import baton.engine.state.Store;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A worker's local store, which is only a cache of the log. The worker's thread reads it while jobs
 * write it. Nothing needs a sync: a crash may lose the latest writes and erasures, so long as it
 * keeps all those before any that it keeps. Any exception stops the worker.
 *
 * <p>The worker keeps its own watermarks here too, under the partition number 65535.
 */
public interface Disk extends Store {
  /**
   * Visits each key that is not written or deleted meanwhile once, in any order. It may visit the
   * others too, but only with a value that they had during that very step, since a fill does not
   * apply earlier deltas again. It holds no space, however long it waits between two steps.
   */
  interface Scan {
    /** Blocks while it visits a few more keys, and returns whether any may be left. */
    boolean advance(Consumer<Change> visitor);

    /** Gives up, without blocking. */
    void cancel();
  }

  /**
   * Does not block. Zero while no call is waiting for the device. Otherwise a number that changes
   * whenever the oldest such call gets on, which even a long one does every few megabytes.
   */
  default long unfinishedStep() {
    return 0;
  }

  /** How long it took to open when the process started. */
  default long openingMillis() {
    return 0;
  }

  /** Applies the changes in order. The same key may come twice. */
  void write(List<Change> changes);

  /** Like {@link #write}, but the disk may keep their compressed bytes. */
  default void writeBlocks(List<Block> blocks) {
    blocks.forEach(block -> write(block.changes()));
  }

  /**
   * Like {@link #write}, for one small record that must outlast a loss of power, and the emptying
   * of a damaged disk.
   */
  default void writeLasting(Change change) {
    write(List.of(change));
  }

  /**
   * Replaces the note of what was last acknowledged, which lasts as with {@link #writeLasting}.
   * Every reply waits for this, so it must wait for no other write.
   */
  void writeAcknowledgment(byte[] note);

  /** Does not block. */
  Optional<byte[]> acknowledgment();

  /** Does not block. Several scans may be under way at once. */
  Scan scan(BitSet partitions);

  /**
   * Does not block. About the least that a base of those partitions would take before compression:
   * the {@link Change#lastingBytes} of their keys. Zero is safe, and only makes bases more
   * frequent.
   */
  default long lastingBytes(BitSet partitions) {
    return 0;
  }

  /** Removes every key of the partitions from the first up to, but without, the second. */
  void erase(int fromPartition, int toPartition);

  /**
   * Does not block. From now on, the record of a request whose ID is {@linkplain DatedIds dated}
   * before the horizon may or may not be found.
   */
  void expireBefore(long horizonMillis);

  /**
   * Keeps a copy of all that the disk holds, which later writes and erasures leave alone. Once it
   * returns, the copy outlasts a crash. It replaces an earlier copy of that cluster, and never that
   * of another.
   *
   * @return where the copy is, for the operator
   */
  String setAside(long clusterId, byte[] note);

  /** The note that came with the copy of that cluster's state, if there is one. */
  Optional<byte[]> noteOfSetAside(long clusterId);

  /** Does nothing if there is no such copy. */
  void dropSetAside(long clusterId);

  /**
   * Notes whether this worker has an objection for a loss in the log. The note lies beside the
   * store, so it tells a store that an operator has deleted from a disk that was lost. A disk that
   * keeps none is safe: its worker never withdraws.
   */
  default void noteObjection(boolean stands) {}

  default boolean hasNotedObjection() {
    return false;
  }
}
