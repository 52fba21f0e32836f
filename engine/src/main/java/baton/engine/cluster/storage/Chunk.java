package baton.engine.cluster.storage;

import baton.engine.cluster.format.Blobs;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.port.Log;
import baton.engine.state.Change;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Encoded changes that belong to a few partitions. */
public record Chunk(BitSet partitions, byte[] bytes) {
  /** Leaves room for the last change, so that most chunks are one record of the log. */
  private static final int FULL_BYTES = Log.MAX_RECORD_BYTES - 200_000;

  public static List<Change> decode(byte[] bytes) {
    List<Change> changes = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      Change change = new Change(in.readBytes(), in.readBytes());
      if (change.key().length < 2) {
        throw new MalformedBytes("a key has no partition");
      }
      changes.add(change);
    }
    return changes;
  }

  /** Blocks. Appends a few megabytes at a time, so that each append is quick. */
  public static List<Part> appendAll(Log log, int stream, List<Chunk> chunks) {
    List<Receipt> receipts = new ArrayList<>();
    for (List<Chunk> group : Groups.of(chunks, chunk -> chunk.bytes().length)) {
      receipts.addAll(Blobs.write(log, stream, group.stream().map(Chunk::bytes).toList()));
    }
    return IntStream.range(0, chunks.size())
        .mapToObj(i -> new Part(chunks.get(i).partitions(), receipts.get(i)))
        .toList();
  }

  /** Packs changes into chunks. */
  public static final class Packer {
    private final List<Chunk> chunks = new ArrayList<>();
    private final ByteWriter out = new ByteWriter();
    private BitSet partitions = new BitSet();

    public void add(Change change) {
      out.writeBytes(change.key()).writeBytes(change.value());
      partitions.set(change.partition());
      if (out.size() >= FULL_BYTES) {
        seal();
      }
    }

    public int fullChunks() {
      return chunks.size();
    }

    /** Hands over everything so far. */
    public List<Chunk> take() {
      if (out.size() > 0) {
        seal();
      }
      List<Chunk> taken = List.copyOf(chunks);
      chunks.clear();
      return taken;
    }

    private void seal() {
      chunks.add(new Chunk(partitions, out.toByteArray()));
      partitions = new BitSet();
      out.clear();
    }
  }
}
