package baton.server.disk.hash;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;

/**
 * Slots in order, each at its home or soon after, in a nameless mapped file that the system can
 * page out. The last place is empty. It is written only once, because whenever the system saves a
 * page that was changed through a mapping, it interrupts every reader.
 *
 * <p>A damaged slot would make a key seem absent, so each line of the cache holds seven slots and
 * their checksum, which every read checks.
 *
 * @param salt keeps a line from passing in another file
 * @param leastAddress where the entries began when it was written
 * @param arena null for {@link #NONE}
 */
record SlotFile(LongBuffer words, long salt, int homeCount, long leastAddress, Arena arena) {
  static final int WORDS_IN_A_LINE = 8;
  static final int SLOTS_IN_A_LINE = WORDS_IN_A_LINE - 1;

  static final SlotFile NONE = empty();

  static LongBuffer longsIn(ByteBuffer bytes) {
    return bytes.asReadOnlyBuffer().order(ByteOrder.nativeOrder()).asLongBuffer();
  }

  static int wordOf(int place) {
    return place + place / SLOTS_IN_A_LINE;
  }

  /** It differs from line to line, so neither a moved line nor one of zeros passes. */
  private static long emptySum(int firstWord, long salt) {
    return HashCommon.mix(salt + firstWord);
  }

  /** No step loses information, so a change to any one word always changes the checksum. */
  private static long sumWith(long sum, long slot) {
    return Long.rotateLeft((sum + slot) * 0x9E3779B97F4A7C15L, 29);
  }

  /** Gives each of those lines its checksum. They begin at that word of their file. */
  static void seal(LongBuffer lines, int firstWord, long salt) {
    for (int first = 0; first < lines.limit(); first += WORDS_IN_A_LINE) {
      long sum = emptySum(firstWord + first, salt);
      for (int at = first; at < first + SLOTS_IN_A_LINE; at++) {
        sum = sumWith(sum, lines.get(at));
      }
      lines.put(first + SLOTS_IN_A_LINE, sum);
    }
  }

  int placeCount() {
    return words.capacity() / WORDS_IN_A_LINE * SLOTS_IN_A_LINE;
  }

  /** Brings that place into the processor's cache. */
  long touch(int place) {
    return words.get(wordOf(place));
  }

  long slotAt(int place) throws Damage {
    int first = place / SLOTS_IN_A_LINE * WORDS_IN_A_LINE;
    int wanted = wordOf(place);
    long found = Slot.EMPTY;
    long sum = emptySum(first, salt);
    for (int word = first; word < first + SLOTS_IN_A_LINE; word++) {
      long slot = words.get(word);
      sum = sumWith(sum, slot);
      found = word == wanted ? slot : found;
    }
    requireChecksum(first, sum);
    return found;
  }

  int homeOf(int tag) {
    return Slot.homeOf(tag, homeCount);
  }

  /** Where the slots with that tag begin, if there are any. */
  int placeOf(int tag) throws Damage {
    int at = homeOf(tag);
    long slot;
    while ((slot = slotAt(at)) != Slot.EMPTY && Slot.tagIn(slot) < tag) {
      at++;
    }
    return at;
  }

  /** A slot has only the low bits, which come round again long after its entry has been dropped. */
  long wholeAddressIn(long slot) {
    return leastAddress + Slot.addressIn(slot - leastAddress);
  }

  /** Copies the slots of as many places as fit, without the gaps, and returns how many. */
  int copy(int fromPlace, int toPlace, long[] into) throws Damage {
    int endPlace = Math.min(fromPlace + into.length, toPlace);
    int count = 0;
    for (int place = fromPlace - fromPlace % SLOTS_IN_A_LINE; place < endPlace; ) {
      int first = wordOf(place);
      long sum = emptySum(first, salt);
      for (int word = first; word < first + SLOTS_IN_A_LINE; word++, place++) {
        long slot = words.get(word);
        sum = sumWith(sum, slot);
        if (place >= fromPlace && place < endPlace) {
          into[count] = slot;
          count += Long.signum(slot) & 1; // A branch would often be mispredicted.
        }
      }
      requireChecksum(first, sum);
    }
    return count;
  }

  /** A reader that is still at it gets an {@link IllegalStateException}. */
  void free() {
    if (arena != null) {
      arena.close();
    }
  }

  private void requireChecksum(int firstWord, long sum) throws Damage {
    if (words.get(firstWord + SLOTS_IN_A_LINE) != sum) {
      throw new Damage("a line of the index fails its checksum");
    }
  }

  /** Its buffer is of the same class as a mapped one, so that the compiler meets only one. */
  private static SlotFile empty() {
    ByteBuffer line = ByteBuffer.allocateDirect(WORDS_IN_A_LINE * Long.BYTES);
    seal(line.order(ByteOrder.nativeOrder()).asLongBuffer(), 0, 0);
    return new SlotFile(longsIn(line), 0, 1, 0, null);
  }
}
