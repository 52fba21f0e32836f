package baton.engine.cluster.storage;

import baton.engine.cluster.format.BlobRef;
import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.port.Disk;
import baton.engine.cluster.port.Log;
import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.Compressor;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.Tag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Changes to distinct keys of a few partitions, compressed once for the log and for both stores.
 *
 * @param bytes the hot changes compressed together, and then the cold ones in {@link Block}s, each
 *     after its length
 */
public record Chunk(@Tag(1) BitSet partitions, @Tag(2) byte[] bytes, @Tag(3) int plainBytes) {
  /** Leaves room for the last change, so that most chunks are one record of the log. */
  static final int FULL_BYTES = Log.MAX_RECORD_BYTES - 200_000;

  /** A chunk's changes, decoded. */
  record Contents(List<Change> hot, List<Block> cold) {
    /** Blocks. */
    void writeTo(Disk disk) {
      disk.write(hot);
      disk.writeBlocks(cold);
    }
  }

  public static List<Change> decode(byte[] bytes) {
    try (Compressor compressor = new Compressor()) {
      Contents contents = decode(bytes, compressor);
      contents.cold().forEach(block -> contents.hot().addAll(block.changes()));
      return contents.hot();
    }
  }

  /** Blocks while it writes the changes that some chunks have for the wanted partitions. */
  public static void writeAll(List<byte[]> chunks, BitSet wanted, Disk disk) {
    try (Compressor compressor = new Compressor()) {
      for (byte[] bytes : chunks) {
        select(bytes, wanted, compressor).writeTo(disk);
      }
    }
  }

  /** The changes that a chunk has for the wanted partitions. */
  static Contents select(byte[] bytes, BitSet wanted, Compressor compressor) {
    Contents all = decode(bytes, compressor);
    return new Contents(only(wanted, all.hot()), only(wanted, all.cold(), compressor));
  }

  /** Blocks. Appends a few megabytes at a time, so that each append is quick. */
  public static List<SnapshotPart> appendAll(Log log, int stream, List<Chunk> chunks) {
    List<BlobRef> blobRefs = new ArrayList<>();
    for (List<Chunk> group : TransferSteps.of(chunks, Chunk::plainBytes)) {
      blobRefs.addAll(Blobs.write(log, stream, group.stream().map(Chunk::bytes).toList()));
    }
    return partsOf(chunks, blobRefs);
  }

  static List<SnapshotPart> partsOf(List<Chunk> chunks, List<BlobRef> blobRefs) {
    return IntStream.range(0, chunks.size())
        .mapToObj(
            i ->
                new SnapshotPart(
                    chunks.get(i).partitions(), blobRefs.get(i), chunks.get(i).plainBytes()))
        .toList();
  }

  private static Contents decode(byte[] bytes, Compressor compressor) {
    ByteReader in = new ByteReader(bytes);
    Contents contents = new Contents(compressor.decompress(in.readBytes()), new ArrayList<>());
    while (in.hasMore()) {
      contents.cold().add(Block.decode(in.readBytes(), compressor));
    }
    return contents;
  }

  private static List<Change> only(BitSet wanted, List<Change> changes) {
    List<Change> kept = new ArrayList<>(changes.size());
    for (Change change : changes) {
      if (wanted.get(change.partition())) {
        kept.add(change);
      }
    }
    return kept;
  }

  /** Only the blocks that also hold other partitions are compressed anew. */
  private static List<Block> only(BitSet wanted, List<Block> blocks, Compressor compressor) {
    List<Block> kept = new ArrayList<>();
    List<Change> loose = new ArrayList<>();
    for (Block block : blocks) {
      List<Change> changes = only(wanted, block.changes());
      if (changes.size() == block.changes().size()) {
        kept.add(block);
      } else {
        loose.addAll(changes);
      }
    }
    kept.addAll(Block.pack(loose, compressor));
    return kept;
  }

  /** Packs changes into chunks. */
  public static final class Packer {
    private final int fullBytes;
    private final List<Chunk> chunks = new ArrayList<>();
    private ByteWriter hot = new ByteWriter();
    private final Block.Builder cold = new Block.Builder();
    private final Consumer<Block.Packed> blockListener;
    private int plainBytes;
    private BitSet partitions = new BitSet();

    public Packer() {
      this(FULL_BYTES);
    }

    Packer(int fullBytes) {
      this(fullBytes, _ -> {});
    }

    Packer(int fullBytes, Consumer<Block.Packed> blockListener) {
      this.fullBytes = fullBytes;
      this.blockListener = blockListener;
    }

    /** For a change that a disk has given, and so is marked as cold if it lay in a block. */
    void add(Change change) {
      if (change.isCold()) {
        addCold(change);
      } else {
        addHot(change);
      }
    }

    public void addHot(Change change) {
      change.writeTo(hot);
      count(change);
    }

    public void addCold(Change change) {
      cold.add(change);
      count(change);
    }

    /** Hands over everything so far. */
    public List<Chunk> take() {
      if (!partitions.isEmpty()) {
        seal();
      }
      return takeFull();
    }

    List<Chunk> takeFull() {
      List<Chunk> taken = List.copyOf(chunks);
      chunks.clear();
      return taken;
    }

    private void count(Change change) {
      plainBytes += change.sizeBytes();
      partitions.set(change.partition());
      if (plainBytes >= fullBytes) {
        seal();
      }
    }

    private void seal() {
      ByteWriter out = new ByteWriter(plainBytes / 3);
      try (Compressor compressor = new Compressor()) {
        out.writeBytes(compressor.compress(hot));
        for (Block.Packed block : cold.take(compressor)) {
          blockListener.accept(block);
          out.writeBytes(block.compressed());
        }
      }
      chunks.add(new Chunk(partitions, out.toByteArray(), plainBytes));
      partitions = new BitSet();
      // A base has many packers, and each would keep the room that its largest change took.
      boolean hasOutgrown = plainBytes > 2 * fullBytes;
      hot = hasOutgrown ? new ByteWriter() : hot.clear();
      plainBytes = 0;
    }
  }
}
