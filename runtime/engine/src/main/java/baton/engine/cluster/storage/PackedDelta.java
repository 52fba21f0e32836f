package baton.engine.cluster.storage;

import baton.engine.cluster.port.Disk;
import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.ColdChanges;
import baton.engine.state.Overlay;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * An owner's changes since the last snapshot, packed into separate chunks for each standby. It
 * remembers which changes went into which block, so the owner stores them without decompressing
 * anything. The overlay holds those changes until then anyway.
 */
public final class PackedDelta {
  // A group stays in the processor's cache while the disk appends and indexes it.
  private static final int CHANGES_IN_A_GROUP = 2_048;
  private static final int BLOCKS_IN_A_GROUP = 32;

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

  List<Chunk> chunks() {
    return shares.values().stream().flatMap(share -> share.chunks.stream()).toList();
  }

  public List<Chunk> chunksOf(int standby) {
    return shares.get(standby) instanceof Share share ? share.chunks : List.of();
  }

  /** Blocks while it writes what all the chunks decode to. */
  public void writeTo(Disk disk) {
    for (int from = 0; from < hot.size(); from += CHANGES_IN_A_GROUP) {
      IntList group = hot.subList(from, Math.min(hot.size(), from + CHANGES_IN_A_GROUP));
      disk.write(Overlay.changesAt(changes, group));
    }
    shares.values().forEach(share -> writeBlocks(share, disk));
  }

  private void writeBlocks(Share share, Disk disk) {
    int first = 0;
    for (int from = 0; from < share.blocks.size(); from += BLOCKS_IN_A_GROUP) {
      List<Block.Packed> group =
          share.blocks.subList(from, Math.min(share.blocks.size(), from + BLOCKS_IN_A_GROUP));
      int end = first + group.stream().mapToInt(Block.Packed::changeCount).sum();
      disk.writeBlocks(Block.of(group, Overlay.changesAt(changes, share.cold.subList(first, end))));
      first = end;
    }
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
}
