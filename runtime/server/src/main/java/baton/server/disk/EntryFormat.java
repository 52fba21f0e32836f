package baton.server.disk;

import baton.engine.state.Block;
import baton.engine.state.Change;
import baton.engine.state.Compressor;
import baton.engine.state.HashedKey;
import baton.engine.state.PrefixTemplate;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;

/**
 * Encodes changes as the records of {@link Segments}, and decodes them. The first byte of each says
 * whether it is the erasure of some partitions, a {@link Block} of cold changes, or a hot change.
 *
 * <p>The first hot change of each type in a file is written in full, and is the {@link
 * PrefixTemplate} for the later ones there. So a file needs no other to be read, and keeps nothing
 * of an older one.
 */
final class EntryFormat implements AutoCloseable {
  private static final int ERASURE = 0;
  private static final int BLOCK = 1;
  private static final int VERBATIM = 2;

  /** Followed by the template's number, and the change. */
  private static final int EXAMPLE = 3;

  /**
   * Comes before the number of a template that stores partitions. No template has this number, so
   * an earlier release stops at it, and does not misread the records that follow.
   */
  private static final int STORES_PARTITIONS = 0xFF;

  /** From this byte on, it is the number of a template. */
  private static final int FIRST_TEMPLATE = 4;

  private static final int MAX_TEMPLATES = 256 - FIRST_TEMPLATE;

  /** The partitions from the first up to, but without, the second. */
  record Erasure(int fromPartition, int toPartition) {}

  private final Segments segments;

  /**
   * For each place in the ring of files. A reader finds a template by the slot that it followed.
   */
  private final PrefixTemplate[][] templates = new PrefixTemplate[Segments.MAX_FILES][];

  /** As many as there have been threads at once. */
  private final Queue<Compressor> idleCompressors = new ConcurrentLinkedQueue<>();

  private final ByteWriter body = new ByteWriter();

  /** The template that each summary of a type last had. It saves most searches. */
  private final int[] likelyTemplates = new int[Change.TYPE_SUMMARIES];

  private final BlockCache blocks;

  EntryFormat(Segments segments, BlockCache blocks) {
    this.segments = segments;
    this.blocks = blocks;
  }

  /** Returns null, and reads nothing, if it is another kind of record. */
  static Erasure erasureIn(ByteReader record) {
    return record.skipIf(ERASURE) ? new Erasure(record.readInt(), record.readInt()) : null;
  }

  void append(Erasure erasure) throws IOException {
    body.clear().writeByte(ERASURE);
    segments.append(body.writeInt(erasure.fromPartition()).writeInt(erasure.toPartition()));
    segments.flush();
  }

  /** Returns their entries in order, the hot ones first, ready to be read. */
  List<StoreEntry> append(List<Change> hot, List<Block> cold) throws IOException {
    List<StoreEntry> entries = new ArrayList<>(hot.size());
    for (Change change : hot) {
      // Its file must be known before it can be encoded.
      segments.makeRoom(3 + change.sizeBytes());
      ByteWriter out = writerFor(change.sizeBytes());
      encode(change, templatesAt(segments.end()), out);
      entries.add(new StoreEntry(change, segments.append(out), Segments.sizeOf(out.size()), false));
    }
    for (Block block : cold) {
      ByteWriter out = writerFor(block.compressed().length);
      encode(block, out);
      addAll(block.changes(), segments.append(out), out.size(), entries);
    }
    segments.flush();
    return entries;
  }

  List<Block> compress(List<Change> cold) {
    return withCompressor(compressor -> Block.pack(cold, compressor));
  }

  /**
   * Turns records back into entries, on one thread. When a store is opened, each file's records
   * must come to one of these in order.
   */
  final class Expander {
    private static final int PAGE_BYTES = 32 << 10;

    private final BitSet partitions;

    /**
     * Holds the changes that are read against templates, which thus need no arrays of their own.
     */
    private ByteWriter page = new ByteWriter(0);

    /** It leaves out the entries of all other partitions. */
    Expander(BitSet partitions) {
      this.partitions = partitions;
    }

    void expand(long address, ByteReader record, List<StoreEntry> entries) {
      int length = record.remaining();
      int kind = record.readByte();
      if (kind == BLOCK) {
        List<Change> block = decompress(record);
        int sizeBytes = shareOf(length, block);
        for (Change change : block) {
          if (partitions.get(change.partition())) {
            entries.add(new StoreEntry(change, address, sizeBytes, true));
          }
        }
      } else if (kind != ERASURE && decode(kind, record, address) instanceof Change change) {
        entries.add(new StoreEntry(change, address, Segments.sizeOf(length), false));
      }
    }

    private Change decode(int kind, ByteReader in, long address) {
      PrefixTemplate[] known = templatesAt(address);
      if (kind >= FIRST_TEMPLATE) {
        // A page that a large change has made grow is not filled further, or it would grow again.
        if (Math.min(page.array().length, PAGE_BYTES) - page.size() < PAGE_BYTES / 16) {
          page = new ByteWriter(PAGE_BYTES);
        }
        return known[kind - FIRST_TEMPLATE].read(in, partitions, page);
      }
      int number = kind == EXAMPLE ? readTemplateNumber(in) : -1;
      Change change = new Change(in);
      if (kind == EXAMPLE && known[number] == null) {
        known[number] = new PrefixTemplate(change);
      }
      return partitions.get(change.partition()) ? change : null;
    }
  }

  /** Returns null if the record at that address does not have the key. */
  LookupResult find(long address, byte[] key) throws StoreCorrupted {
    ByteReader in = segments.recordAt(address);
    int length = in.remaining();
    int kind = in.readByte();
    int sizeBytes = Segments.sizeOf(length);
    if (kind >= FIRST_TEMPLATE) {
      PrefixTemplate template = templates[segments.indexOf(address)][kind - FIRST_TEMPLATE];
      byte[] value = template.readValueOf(key, in);
      return value == null ? null : new LookupResult(address, value, sizeBytes, false);
    }
    if (kind == BLOCK) {
      return findInBlock(address, length, in, key);
    }
    if (kind == EXAMPLE) {
      readTemplateNumber(in);
    }
    Change change = new Change(in);
    return change.hasKey(key)
        ? LookupResult.of(new StoreEntry(change, address, sizeBytes, false))
        : null;
  }

  /** Call it once no reader can have an address in that file. */
  void forgetFile(long address) {
    templates[segments.indexOf(address)] = null;
  }

  @Override
  public void close() {
    idleCompressors.forEach(Compressor::close);
  }

  /** The shared writer would keep the room that its largest record took. */
  private ByteWriter writerFor(int sizeBytes) {
    return sizeBytes > 64 << 10 ? new ByteWriter(sizeBytes + 64) : body.clear();
  }

  private PrefixTemplate[] templatesAt(long address) {
    int file = segments.indexOf(address);
    if (templates[file] == null) {
      templates[file] = new PrefixTemplate[MAX_TEMPLATES];
    }
    return templates[file];
  }

  private void encode(Change change, PrefixTemplate[] known, ByteWriter out) {
    int number = PrefixTemplate.canEncode(change) ? numberFor(change, known) : MAX_TEMPLATES;
    if (number == MAX_TEMPLATES) {
      change.writeTo(out.writeByte(VERBATIM));
    } else if (known[number] == null) {
      known[number] = new PrefixTemplate(change);
      out.writeByte(EXAMPLE);
      if (known[number].storesPartitions()) {
        out.writeByte(STORES_PARTITIONS);
      }
      change.writeTo(out.writeByte(number));
    } else {
      known[number].write(change, out.writeByte(FIRST_TEMPLATE + number));
    }
  }

  private static int readTemplateNumber(ByteReader in) {
    in.skipIf(STORES_PARTITIONS);
    return in.readByte();
  }

  /** That of its type's template, or else the first that is free, which may be one too many. */
  private int numberFor(Change change, PrefixTemplate[] known) {
    int summary = change.typeSummary();
    int number = likelyTemplates[summary];
    if (known[number] != null && known[number].fits(change)) {
      return number;
    }
    for (number = 0; number < MAX_TEMPLATES; number++) {
      if (known[number] == null || known[number].fits(change)) {
        likelyTemplates[summary] = number;
        break;
      }
    }
    return number;
  }

  private LookupResult findInBlock(long address, int length, ByteReader record, byte[] key) {
    int start = record.position();
    if (!mayHave(record, key)) {
      return null;
    }
    record.moveTo(start);
    List<Change> block = blocks.get(address);
    if (block == null) {
      block = decompress(record);
      blocks.put(address, block);
    }
    for (Change change : block) {
      if (change.hasKey(key)) {
        return LookupResult.of(new StoreEntry(change, address, shareOf(length, block), true));
      }
    }
    return null;
  }

  private List<Change> decompress(ByteReader in) {
    byte[] compressed = in.readBytes();
    return withCompressor(compressor -> Block.decode(compressed, compressor).changes());
  }

  private <T> T withCompressor(Function<Compressor, T> work) {
    Compressor compressor = Objects.requireNonNullElseGet(idleCompressors.poll(), Compressor::new);
    try {
      return work.apply(compressor);
    } finally {
      idleCompressors.add(compressor);
    }
  }

  /**
   * Two bytes of each name's hash follow the block. In a partition of millions of keys, many an
   * absent one shares its tag with a block, and must not cost a decompression.
   */
  private static void encode(Block block, ByteWriter out) {
    out.writeByte(BLOCK).writeBytes(block.compressed());
    int previous = -1;
    for (Change change : block.changes()) {
      int hash = (char) change.nameHash(0);
      if (hash != previous) {
        out.writeByte(hash).writeByte(hash >> Byte.SIZE);
      }
      previous = hash;
    }
  }

  private static boolean mayHave(ByteReader in, byte[] key) {
    int wanted = (char) new HashedKey(key, 0).nameHash(0);
    in.skip(in.readUnsigned());
    while (in.hasMore()) {
      if ((in.readByte() | in.readByte() << Byte.SIZE) == wanted) {
        return true;
      }
    }
    return false;
  }

  private static void addAll(
      List<Change> block, long address, int bodyBytes, List<StoreEntry> entries) {
    int sizeBytes = shareOf(bodyBytes, block);
    for (Change change : block) {
      entries.add(new StoreEntry(change, address, sizeBytes, true));
    }
  }

  /** Rounded up, so that a store of nothing but live blocks never seems worth compacting. */
  private static int shareOf(int bodyBytes, List<Change> block) {
    return Math.ceilDiv(Segments.sizeOf(bodyBytes), block.size());
  }
}
