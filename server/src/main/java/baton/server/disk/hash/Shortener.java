package baton.server.disk.hash;

import static baton.server.disk.hash.Phrasebook.KEY_AT;
import static baton.server.disk.hash.Phrasebook.LONGEST_QUOTE;
import static baton.server.disk.hash.Phrasebook.MOST_LITERALS;
import static baton.server.disk.hash.Phrasebook.PLACES;
import static baton.server.disk.hash.Phrasebook.VALUE_AT;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Finds the quotes that a {@link Phrasebook} expands, greedily. One thread at a time. */
final class Shortener {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SHORTEST_QUOTE = Integer.BYTES;
  private static final int HASH_BITS = 12;

  private final Phrasebook book;

  /** Everything that can be quoted, at its place, with room to read words beyond the end. */
  private final byte[] text = new byte[PLACES + 2 * Long.BYTES];

  // By the hash of four bytes, a place where they may be. The second outlives its entry,
  // harmlessly.
  private final char[] inSamples = new char[1 << HASH_BITS];
  private final char[] inEntry = new char[1 << HASH_BITS];

  private final byte[] steps = new byte[2 * (PLACES - VALUE_AT)];
  private int stepsEnd;
  private int samplesEnd;
  private int keyEnd;
  private int valueEnd;

  Shortener(Phrasebook book) {
    this.book = book;
  }

  static boolean accepts(byte[] key, byte[] value) {
    return key.length <= VALUE_AT - KEY_AT
        && value.length <= PLACES - VALUE_AT
        && value.length >= 2 * SHORTEST_QUOTE;
  }

  /** Those of the latest value. */
  byte[] steps() {
    return steps;
  }

  /** Returns how many bytes of {@link #steps} it takes, which may be more than it has. */
  int shorten(byte[] key, byte[] value) {
    learnSamples();
    load(key, value);
    stepsEnd = 0;
    int written = VALUE_AT;
    for (int at = VALUE_AT; at <= valueEnd - SHORTEST_QUOTE; ) {
      int word = (int) INT.get(text, at);
      int hash = hashOf(word);
      int sample = inSamples[hash];
      int own = inEntry[hash];
      inEntry[hash] = (char) at;
      int sampleLength = (int) INT.get(text, sample) == word ? agreement(sample, at) : 0;
      int ownLength = (int) INT.get(text, own) == word ? agreement(own, at) : 0;
      int length = Math.max(sampleLength, ownLength);
      if (length < SHORTEST_QUOTE) {
        at++;
      } else {
        writeSteps(written, at, ownLength > sampleLength ? own : sample, length);
        at += length;
        written = at;
      }
    }
    if (written < valueEnd) {
      writeSteps(written, valueEnd, 0, 0);
    }
    return stepsEnd;
  }

  /** Backwards, since the first of a sample's equal words tends to begin the longest quote. */
  private void learnSamples() {
    if (samplesEnd < book.size()) {
      System.arraycopy(book.samples(), samplesEnd, text, samplesEnd, book.size() - samplesEnd);
      for (int at = book.size() - SHORTEST_QUOTE; at >= samplesEnd; at--) {
        inSamples[hashOf((int) INT.get(text, at))] = (char) at;
      }
      samplesEnd = book.size();
    }
  }

  private void load(byte[] key, byte[] value) {
    System.arraycopy(key, 0, text, KEY_AT, key.length);
    System.arraycopy(value, 0, text, VALUE_AT, value.length);
    keyEnd = KEY_AT + key.length;
    valueEnd = VALUE_AT + value.length;
    for (int at = KEY_AT; at <= keyEnd - SHORTEST_QUOTE; at++) {
      inEntry[hashOf((int) INT.get(text, at))] = (char) at;
    }
  }

  /** How many bytes from that place a quote could take. It may be negative. */
  private int agreement(int place, int at) {
    int sourceEnd = place < KEY_AT ? samplesEnd : place < VALUE_AT ? keyEnd : at;
    int most = Math.min(LONGEST_QUOTE, Math.min(sourceEnd - place, valueEnd - at));
    for (int length = 0; length < most; length += Long.BYTES) {
      long difference = (long) LONG.get(text, place + length) ^ (long) LONG.get(text, at + length);
      if (difference != 0) {
        return Math.min(most, length + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
      }
    }
    return most;
  }

  private void writeSteps(int literalsStart, int literalsEnd, int place, int quoteLength) {
    int at = literalsStart;
    for (; literalsEnd - at > MOST_LITERALS; at += MOST_LITERALS) {
      writeStep(Phrasebook.step(MOST_LITERALS, 0, 0), at, MOST_LITERALS);
    }
    int count = literalsEnd - at;
    writeStep(Phrasebook.step(count, place, quoteLength), at, count);
  }

  /** Copies two whole words, whatever the count, which is quicker than copying exactly. */
  private void writeStep(int step, int literalsStart, int literalCount) {
    int at = stepsEnd + Phrasebook.STEP_BYTES;
    INT.set(steps, stepsEnd, step);
    LONG.set(steps, at, (long) LONG.get(text, literalsStart));
    LONG.set(steps, at + Long.BYTES, (long) LONG.get(text, literalsStart + Long.BYTES));
    stepsEnd = at + literalCount;
  }

  private static int hashOf(int word) {
    return word * 0x9E3779B1 >>> Integer.SIZE - HASH_BITS;
  }
}
