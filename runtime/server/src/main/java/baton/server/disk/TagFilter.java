package baton.server.disk;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import baton.server.memory.MappedFile;
import java.lang.foreign.MemorySegment;

/**
 * A Bloom filter of the tags of those slots in a {@link SlotFile} that have no summary. No tag of a
 * name has one, and those are mostly request IDs. Nearly every request has a new ID, and this says
 * so without a read of the file, which may be on the disk. It is outside the heap, since each merge
 * replaces it.
 *
 * <p>All the bits of a tag are in one word, so a look-up misses the processor's cache once.
 */
record TagFilter(MemorySegment words, int wordCount, int tagCount) {
  /** That lets about one absent tag in seventy pass. */
  private static final int BITS_FOR_A_TAG = 12;

  private static final long ODD = 0x9E3779B97F4A7C15L;

  /** False only if the file has no such tag. */
  boolean mayHave(int tag) {
    return !IndexSlot.isOfAName(tag) || mayHaveWithoutSummary(tag);
  }

  /** False only if each slot with that tag, if there is any, has a summary. */
  boolean mayHaveWithoutSummary(int tag) {
    long bits = bitsOf(tag);
    return (words.getAtIndex(JAVA_LONG, IndexSlot.homeOf(tag, wordCount)) & bits) == bits;
  }

  private static long bitsOf(int tag) {
    long hash = tag * ODD;
    return 1L << (hash >>> 58) | 1L << (hash >>> 52) | 1L << (hash >>> 46) | 1L << (hash >>> 40);
  }

  static final class Builder {
    private final long[] words;
    private int tagCount;

    /** With less room than those tags want, it lets more absent ones pass. */
    Builder(int maxTags, long maxBytes) {
      long wanted = Math.min((long) maxTags * BITS_FOR_A_TAG / Long.SIZE, maxBytes / Long.BYTES);
      words = new long[(int) wanted + 1];
    }

    void add(int tag) {
      words[IndexSlot.homeOf(tag, words.length)] |= bitsOf(tag);
      tagCount++;
    }

    /** The filter lasts until that file is closed. */
    TagFilter buildBeside(MappedFile file) {
      return new TagFilter(file.keepBeside(words), words.length, tagCount);
    }
  }
}
