package baton.engine.pending;

import baton.engine.state.Overlay;
import baton.engine.state.Partitioner;
import baton.engine.state.Partitions;
import baton.engine.state.StateKey;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * For each partition, names of entities in order of a time. The store has no order, so this is a B+
 * tree of two levels whose nodes are values in that store. Only the roots are held on the heap.
 *
 * <p>Entries are ordered by a <em>rank</em>: a number with the time in its high bits and part of
 * the key's hash in its low bits. A client can choose keys of one rank, so pages are split by rank
 * and then by name, and a run of one rank may span pages. Within a page, only ranks are in order.
 */
public final class TimeIndex {
  /** Above every rank. */
  public static final long END = Long.MAX_VALUE;

  /** Every change rewrites a page, so they are small. */
  private static final int MAX_IN_A_PAGE = 32;

  /** Times go up to the year 9999, which takes the other 48 bits. */
  private static final int HASH_BITS = 15;

  private static final Comparator<byte[]> BY_RANK_AND_NAME =
      Comparator.<byte[]>comparingLong(entry -> new ByteReader(entry).readLong())
          .thenComparing(Arrays::compare);

  public interface Visitor {
    void visit(StateKey name, long timeMillis);
  }

  /** For each page in order, a rank at or below all of its entries, and its number. */
  private record Root(LongArrayList lowestRanks, IntArrayList pageNumbers) {
    /** The place of the last page that begins below that rank, or else of the first. */
    int placeBelow(long rank) {
      int low = 0;
      for (int high = lowestRanks.size() - 1; low < high; ) {
        int middle = (low + high + 1) >>> 1;
        if (lowestRanks.getLong(middle) < rank) {
          low = middle;
        } else {
          high = middle - 1;
        }
      }
      return low;
    }

    long lowestRankAt(int place) {
      return place < lowestRanks.size() ? lowestRanks.getLong(place) : END;
    }

    int unusedNumber() {
      return pageNumbers.intStream().max().orElse(0) + 1;
    }
  }

  /**
   * The {@linkplain StateKey#partition partition} of a node depends on its key alone, so each
   * partition's nodes use one that hashes there.
   */
  private static final class KeysByPartition {
    static final String[] KEYS = new String[Partitions.COUNT];

    static {
      for (int candidate = 0, found = 0; found < KEYS.length; candidate++) {
        String key = Integer.toString(candidate, Character.MAX_RADIX);
        int partition = Partitioner.UNKEYED.partitionOf(key);
        if (KEYS[partition] == null) {
          KEYS[partition] = key;
          found++;
        }
      }
    }
  }

  private final String name;
  private final Overlay overlay;
  private final Int2ObjectMap<Root> roots = new Int2ObjectOpenHashMap<>();

  // The overlay keeps every version of a value until its next cut, so each node that a batch has
  // changed is written once, by flush. A page that has gone is empty.
  private final Map<StateKey, byte[]> unwrittenPages = new LinkedHashMap<>();
  private final BitSet unwrittenRoots = new BitSet();

  TimeIndex(String name, Overlay overlay) {
    this.name = name;
    this.overlay = overlay;
  }

  public static long rankOf(StateKey name, long timeMillis) {
    return timeMillis << HASH_BITS
        | HashCommon.mix(name.key().hashCode()) >>> (Integer.SIZE - HASH_BITS);
  }

  /** The highest rank that an entry with that time can have. */
  public static long lastRankAt(long timeMillis) {
    return timeMillis >= END >> HASH_BITS ? END - 1 : ((timeMillis + 1) << HASH_BITS) - 1;
  }

  /**
   * Visits the entries between two ranks, both included. It stops at the end of a page, or of the
   * run of one rank which that divides. Returns a rank to go on from, which is {@link #END} if
   * nothing follows.
   */
  public long scan(int partition, long fromRank, long toRank, Visitor visitor) {
    Root root = root(partition);
    long lastRank = toRank;
    long visitedRank = -1;
    for (int place = root.placeBelow(fromRank); ; place++) {
      if (place == root.pageNumbers.size() || root.lowestRankAt(place) > lastRank) {
        return root.lowestRankAt(place);
      }
      for (ByteReader in = new ByteReader(page(partition, root, place)); in.hasMore(); ) {
        long rank = in.readLong();
        if (rank > lastRank) {
          return rank;
        } else if (rank < fromRank) {
          skipName(in);
        } else {
          visitedRank = rank;
          visitor.visit(new StateKey(in.readString(), in.readString()), rank >> HASH_BITS);
        }
      }
      lastRank = visitedRank < 0 ? toRank : visitedRank;
    }
  }

  void add(StateKey entity, long timeMillis) {
    int partition = overlay.partitionOf(entity);
    long rank = rankOf(entity, timeMillis);
    byte[] entry = encode(entity, rank);
    Root root = root(partition);
    if (root.pageNumbers.isEmpty()) {
      addPage(partition, root, 0, entry);
      return;
    }
    if (rank < root.lowestRanks.getLong(0)) {
      root.lowestRanks.set(0, rank);
      unwrittenRoots.set(partition);
    }
    int place = placeOf(partition, root, rank, entry);
    byte[] old = page(partition, root, place);
    int at = 0;
    int count = 1;
    for (ByteReader in = new ByteReader(old); in.hasMore(); count++) {
      boolean isBefore = in.readLong() <= rank;
      skipName(in);
      at = isBefore ? in.position() : at;
    }
    byte[] page = Arrays.copyOf(old, old.length + entry.length);
    System.arraycopy(entry, 0, page, at, entry.length);
    System.arraycopy(old, at, page, at + entry.length, old.length - at);
    if (count <= MAX_IN_A_PAGE) {
      unwrittenPages.put(pageKey(partition, root, place), page);
    } else {
      List<byte[]> entries = sortedEntries(page);
      unwrittenPages.put(pageKey(partition, root, place), join(entries.subList(0, count / 2)));
      addPage(partition, root, place + 1, join(entries.subList(count / 2, count)));
    }
  }

  void remove(StateKey entity, long timeMillis) {
    int partition = overlay.partitionOf(entity);
    long rank = rankOf(entity, timeMillis);
    byte[] entry = encode(entity, rank);
    Root root = root(partition);
    int place = placeOf(partition, root, rank, entry);
    byte[] old = root.pageNumbers.isEmpty() ? new byte[0] : page(partition, root, place);
    int at = offsetOf(entry, old);
    if (at < 0) {
      throw new IllegalStateException("the index of " + name + " lacks " + entity);
    } else if (old.length == entry.length) {
      unwrittenPages.put(pageKey(partition, root, place), new byte[0]);
      root.lowestRanks.removeLong(place);
      root.pageNumbers.removeInt(place);
      unwrittenRoots.set(partition);
    } else {
      byte[] page = Arrays.copyOf(old, old.length - entry.length);
      System.arraycopy(old, at + entry.length, page, at, page.length - at);
      unwrittenPages.put(pageKey(partition, root, place), page);
    }
  }

  /** Gives the overlay what has changed since the last call. */
  void flush() {
    unwrittenPages.forEach(
        (key, page) -> {
          if (page.length == 0) {
            overlay.delete(key);
          } else {
            overlay.write(key, page);
          }
        });
    unwrittenPages.clear();
    unwrittenRoots.stream().forEach(partition -> writeRoot(partition, root(partition)));
    unwrittenRoots.clear();
  }

  /** Only among pages that begin at the entry's own rank does its name decide. */
  private int placeOf(int partition, Root root, long rank, byte[] entry) {
    int low = root.placeBelow(rank);
    for (int high = root.placeBelow(rank + 1); low < high; ) {
      int middle = (low + high + 1) >>> 1;
      byte[] first = sortedEntries(page(partition, root, middle)).getFirst();
      if (BY_RANK_AND_NAME.compare(first, entry) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private static int offsetOf(byte[] entry, byte[] page) {
    for (ByteReader in = new ByteReader(page); in.hasMore(); skipName(in)) {
      int at = in.position();
      if (in.skipIf(entry)) {
        return at;
      }
      in.skip(Long.BYTES);
    }
    return -1;
  }

  private static List<byte[]> sortedEntries(byte[] page) {
    List<byte[]> entries = new ArrayList<>();
    for (ByteReader in = new ByteReader(page); in.hasMore(); ) {
      int at = in.position();
      in.skip(Long.BYTES);
      skipName(in);
      entries.add(Arrays.copyOfRange(page, at, in.position()));
    }
    entries.sort(BY_RANK_AND_NAME);
    return entries;
  }

  private static byte[] join(List<byte[]> entries) {
    ByteWriter page = new ByteWriter();
    entries.forEach(entry -> page.writeRaw(entry, 0, entry.length));
    return page.toByteArray();
  }

  private void addPage(int partition, Root root, int place, byte[] page) {
    root.pageNumbers.add(place, root.unusedNumber());
    root.lowestRanks.add(place, new ByteReader(page).readLong());
    unwrittenPages.put(pageKey(partition, root, place), page);
    unwrittenRoots.set(partition);
  }

  private byte[] page(int partition, Root root, int place) {
    StateKey key = pageKey(partition, root, place);
    return unwrittenPages.get(key) instanceof byte[] changed
        ? changed
        : Objects.requireNonNull(overlay.read(key), "a page of an index is missing");
  }

  private Root root(int partition) {
    Root root = roots.get(partition);
    if (root == null) {
      root = new Root(new LongArrayList(), new IntArrayList());
      roots.put(partition, root);
      if (overlay.read(rootKey(partition)) instanceof byte[] stored) {
        long rank = 0;
        for (ByteReader in = new ByteReader(stored); in.hasMore(); ) {
          rank += in.readUnsigned();
          root.lowestRanks.add(rank);
          root.pageNumbers.add((int) in.readUnsigned());
        }
      }
    }
    return root;
  }

  private void writeRoot(int partition, Root root) {
    if (root.pageNumbers.isEmpty()) {
      overlay.delete(rootKey(partition));
      return;
    }
    ByteWriter out = new ByteWriter();
    long previous = 0;
    for (int place = 0; place < root.pageNumbers.size(); place++) {
      long rank = root.lowestRanks.getLong(place);
      out.writeUnsigned(rank - previous).writeUnsigned(root.pageNumbers.getInt(place));
      previous = rank;
    }
    overlay.write(rootKey(partition), out.toByteArray());
  }

  private StateKey rootKey(int partition) {
    return StateKey.ofIndex(name, KeysByPartition.KEYS[partition]);
  }

  private StateKey pageKey(int partition, Root root, int place) {
    return StateKey.ofIndex(name + root.pageNumbers.getInt(place), KeysByPartition.KEYS[partition]);
  }

  private static byte[] encode(StateKey entity, long rank) {
    return new ByteWriter()
        .writeLong(rank)
        .writeString(entity.typeName())
        .writeString(entity.key())
        .toByteArray();
  }

  private static void skipName(ByteReader in) {
    in.skipString();
    in.skipString();
  }
}
