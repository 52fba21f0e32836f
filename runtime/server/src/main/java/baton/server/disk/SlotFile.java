package baton.server.disk;

import baton.server.memory.MappedFile;
import baton.server.memory.PageRange;
import baton.server.memory.Prefetch;
import java.io.IOException;
import java.util.BitSet;

/**
 * The older part of a partition's hash index. It holds slots in the order of their tags, each at
 * its home or soon after, in an unlinked mapped file that the system can page out. The last place
 * is empty. It is written only once, because whenever the system saves a page that was changed
 * through a mapping, it interrupts every reader.
 *
 * <p>A damaged slot would make a key seem absent, so each line of the cache holds seven slots and
 * their checksum, which every read checks.
 *
 * @param salt keeps a line from passing in another file
 * @param filter callers ask it first, so that most absent tags cost no read
 */
record SlotFile(
    MappedFile words,
    long salt,
    int homeCount,
    int slotCount,
    TagFilter filter,
    SummaryFile summaries) {
  static final int WORDS_IN_A_LINE = 8;
  static final int SLOTS_IN_A_LINE = WORDS_IN_A_LINE - 1;

  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** How far most searches go, which may be into the next line. */
  private static final int USUAL_STEPS = 5;

  interface Visitor {
    void visit(long slot) throws IOException;

    default void skip(long slot) {}
  }

  static int wordOf(int place) {
    return place + place / SLOTS_IN_A_LINE;
  }

  /** It differs from line to line, so neither a moved line nor one of zeros passes. */
  static long emptySum(int firstWord, long salt) {
    return (salt + firstWord) * ODD;
  }

  /** A term loses no information, so a change to any one slot always changes the checksum. */
  static long termOf(long slot, int placeInLine) {
    return Long.rotateLeft(slot * ODD, 9 * placeInLine + 5);
  }

  /**
   * The highest address with that tag, as {@link IndexSlot#addressIn} gives it. It looks at whole
   * lines, as it must for their checksums, which also spares the processor most of its wrong
   * guesses.
   */
  long newestWith(int tag, long start) throws StoreCorrupted {
    long newest = IndexSlot.NO_ADDRESS;
    for (int first = firstWordOf(IndexSlot.homeOf(tag, homeCount)); ; first += WORDS_IN_A_LINE) {
      long sum = emptySum(first, salt);
      long slot = IndexSlot.EMPTY;
      for (int i = 0; i < SLOTS_IN_A_LINE; i++) {
        slot = wordAt(first + i);
        sum += termOf(slot, i);
        long differs = (long) -((IndexSlot.tagIn(slot) ^ tag) & Integer.MAX_VALUE) >> Long.SIZE - 1;
        newest = Math.max(newest, IndexSlot.addressIn(slot, start) | differs);
      }
      requireChecksum(first, sum);
      if (slot == IndexSlot.EMPTY | IndexSlot.tagIn(slot) > tag) {
        return newest;
      }
    }
  }

  /** Where the slots with that tag begin, if there are any. */
  int placeOf(int tag) throws StoreCorrupted {
    int at = IndexSlot.homeOf(tag, homeCount);
    checkLineOf(at);
    for (long slot;
        (slot = uncheckedSlotAt(at)) != IndexSlot.EMPTY && IndexSlot.tagIn(slot) < tag; ) {
      at = after(at);
    }
    return at;
  }

  /** The next place, whose line it checks if that is a new one. */
  int after(int place) throws StoreCorrupted {
    if ((place + 1) % SLOTS_IN_A_LINE == 0) {
      checkLineOf(place + 1);
    }
    return place + 1;
  }

  /** Only for a place that {@link #placeOf} or {@link #after} gave. */
  long uncheckedSlotAt(int place) {
    return wordAt(wordOf(place));
  }

  /** The pages that most searches for that tag read. */
  PageRange pagesOf(int tag) {
    long position = (long) wordOf(IndexSlot.homeOf(tag, homeCount)) * Long.BYTES;
    return words.pagesOf(position, WORDS_IN_A_LINE * Long.BYTES);
  }

  /** Adds two places, which cover most searches for that tag. */
  void prefetch(int tag, Prefetch prefetch) {
    int home = IndexSlot.homeOf(tag, homeCount);
    prefetch.add(words, (long) wordOf(home) * Long.BYTES);
    prefetch.add(words, (long) wordOf(Math.min(home + USUAL_STEPS, homeCount)) * Long.BYTES);
  }

  /** Visits each slot in order, but skips those at the given places. */
  void visitAll(BitSet skipped, Visitor visitor) throws IOException {
    words.load();
    int placeCount = (int) (words.sizeBytes() / Long.BYTES / WORDS_IN_A_LINE * SLOTS_IN_A_LINE);
    long[] line = new long[SLOTS_IN_A_LINE];
    int[] places = new int[SLOTS_IN_A_LINE];
    for (int first = 0; first < placeCount; first += SLOTS_IN_A_LINE) {
      checkLineOf(first);
      int count = 0;
      for (int i = 0; i < SLOTS_IN_A_LINE; i++) {
        line[count] = wordAt(wordOf(first) + i);
        places[count] = first + i;
        count += Long.signum(line[count]) & 1;
      }
      for (int i = 0; i < count; i++) {
        if (skipped.get(places[i])) {
          visitor.skip(line[i]);
        } else {
          visitor.visit(line[i]);
        }
      }
    }
  }

  /** No reader may have it any more. */
  void close() {
    words.close();
    summaries.bytes().close();
  }

  private void checkLineOf(int place) throws StoreCorrupted {
    int first = firstWordOf(place);
    long sum = emptySum(first, salt);
    for (int i = 0; i < SLOTS_IN_A_LINE; i++) {
      sum += termOf(wordAt(first + i), i);
    }
    requireChecksum(first, sum);
  }

  private static int firstWordOf(int place) {
    return place / SLOTS_IN_A_LINE * WORDS_IN_A_LINE;
  }

  private void requireChecksum(int first, long sum) throws StoreCorrupted {
    if (wordAt(first + SLOTS_IN_A_LINE) != sum) {
      throw new StoreCorrupted("a line of the index fails its checksum");
    }
  }

  private long wordAt(int word) {
    return words.longAt((long) word * Long.BYTES);
  }
}
