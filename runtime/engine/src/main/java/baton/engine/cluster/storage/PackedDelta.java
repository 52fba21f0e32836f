package baton.engine.cluster.storage;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.ColdChanges;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;

/**
 * An owner's changes since the last snapshot, packed into separate chunks for each standby. It
 * remembers which changes went into which block, so the owner stores them without decompressing
 * anything. The overlay holds those changes until then anyway.
 */
public final class PackedDelta {
  /** What one standby gets. */
  private static final class Share {
    final IntList cold = new IntArrayList();
    final List<Block.Packed> blocks = new ArrayList<>();
    final List<Chunk> chunks = new ArrayList<>();

    /** Null once the chunks are taken, so that its buffers do not wait for the snapshot. */
    Chunk.Packer packer = new Chunk.Packer(Chunk.FULL_BYTES, blocks::add);
  }

  private final List<Change> changes;
  private final int[] standbys;
  private final IntList hot = new IntArrayList();
  private final Int2ObjectMap<Share> shares = new Int2ObjectOpenHashMap<>();

  /**
   * Blocks.
   *
   * @param standbys that of each partition
   */
  public PackedDelta(List<Change> changes, long hashSeed, int[] standbys) {
    this.changes = changes;
    this.standbys = standbys;
    ColdChanges.separateByIndex(changes, hashSeed, this::addHot, this::addCold);
    for (Share share : shares.values()) {
      share.chunks.addAll(share.packer.take());
      share.packer = null;
    }
  }

  public List<Chunk> chunksOf(int standby) {
    return shares.get(standby) instanceof Share share ? share.chunks : List.of();
  }

  /** Blocks while it writes what all the chunks decode to. */
  public void writeTo(Disk disk) {
    disk.write(changesAt(hot));
    shares
        .values()
        .forEach(share -> disk.writeBlocks(Block.of(share.blocks, changesAt(share.cold))));
  }

  private void addHot(int index) {
    Change change = changes.get(index);
    shareOf(change).packer.addHot(change);
    hot.add(index);
  }

  private void addCold(int index) {
    Change change = changes.get(index);
    Share share = shareOf(change);
    share.packer.addCold(change);
    share.cold.add(index);
  }

  private Share shareOf(Change change) {
    return shares.computeIfAbsent(standbys[change.partition()], _ -> new Share());
  }

  /** A view, since an object for each change would live long enough for the collector to copy. */
  private List<Change> changesAt(IntList indexes) {
    return new AbstractList<>() {
      @Override
      public Change get(int index) {
        return changes.get(indexes.getInt(index));
      }

      @Override
      public int size() {
        return indexes.size();
      }
    };
  }
}
