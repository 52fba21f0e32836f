package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;

/** Stands in for {@link java.util.BitSet}, by recording the bits that each change may touch. */
public class BitSet extends java.util.BitSet implements Tracked, Encodable {
  /** Slots below this are the fields of an application's subclass. */
  private static final int BITS = 1 << 20;

  private long mark = Barriers.newMark();
  private long savedEpoch;
  private int entriesSinceSaved;

  public BitSet() {}

  public BitSet(int capacity) {
    super(capacity);
  }

  public static BitSet valueOf(long[] words) {
    return copyOf(java.util.BitSet.valueOf(words));
  }

  public static BitSet valueOf(byte[] bytes) {
    return copyOf(java.util.BitSet.valueOf(bytes));
  }

  private static BitSet copyOf(java.util.BitSet bits) {
    BitSet copy = new BitSet();
    copy.or(bits);
    return copy;
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  /** Precedes a change to the bits from one index up to another. */
  private void before(int from, long to, boolean mayGrow) {
    Journal journal = Barriers.journal();
    if (from < 0 || to <= from || !journal.isOld(mark, this) && !MarkWord.isInState(mark)) {
      return;
    }
    if (mayGrow && MarkWord.isInState(mark)) {
      journal.additions().addBytes(Math.max(to - length(), 0) / Byte.SIZE + 1);
    }
    if (savedEpoch == journal.epoch()) {
      return;
    }
    int words = length() / Long.SIZE;
    int end = (int) Math.min(to, Integer.MAX_VALUE);
    entriesSinceSaved = Math.min(entriesSinceSaved + 1, Journal.MOST_COUNTED_ENTRIES);
    if (end - from > length() / 2 + Long.SIZE
        || journal.shouldSaveWhole(words, entriesSinceSaved)) {
      journal.record(this, BITS, Integer.MAX_VALUE, super.get(0, length()));
      savedEpoch = journal.epoch();
      entriesSinceSaved = 0;
    } else {
      journal.record(this, BITS, (long) from << Integer.SIZE | end, super.get(from, end));
    }
  }

  @Override
  public void batonRestore(int slot, long range, Object old) {
    int from = (int) (range >> Integer.SIZE);
    super.clear(from, (int) range);
    ((java.util.BitSet) old).stream().forEach(index -> super.set(from + index));
  }

  @Override
  public void set(int index) {
    if (!super.get(index)) {
      before(index, index + 1L, true);
      super.set(index);
    }
  }

  @Override
  public void clear(int index) {
    if (super.get(index)) {
      before(index, index + 1L, false);
      super.clear(index);
    }
  }

  @Override
  public void flip(int index) {
    before(index, index + 1L, true);
    super.flip(index);
  }

  @Override
  public void set(int from, int to) {
    before(from, to, true);
    super.set(from, to);
  }

  @Override
  public void clear(int from, int to) {
    before(from, to, false);
    super.clear(from, to);
  }

  @Override
  public void flip(int from, int to) {
    before(from, to, true);
    super.flip(from, to);
  }

  @Override
  public void clear() {
    before(0, length(), false);
    super.clear();
  }

  @Override
  public void and(java.util.BitSet other) {
    before(0, length(), false);
    super.and(other);
  }

  @Override
  public void andNot(java.util.BitSet other) {
    before(0, other.length(), false);
    super.andNot(other);
  }

  @Override
  public void or(java.util.BitSet other) {
    before(0, other.length(), true);
    super.or(other);
  }

  @Override
  public void xor(java.util.BitSet other) {
    before(0, other.length(), true);
    super.xor(other);
  }

  @Override
  public BitSet get(int from, int to) {
    return copyOf(super.get(from, to));
  }

  /** The JDK's answer depends on how the set grew, so the compiler refuses a call of this. */
  @Override
  public int size() {
    return Math.max(Math.ceilDiv(length(), Long.SIZE), 1) * Long.SIZE;
  }

  @Override
  public Object clone() {
    BitSet copy = (BitSet) super.clone();
    copy.mark = Barriers.newMark();
    return copy;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.writeBytes(toByteArray());
  }

  @Override
  public void readContents(ValueReader in) {
    super.or(java.util.BitSet.valueOf(in.uncounted().readBytes()));
  }
}
