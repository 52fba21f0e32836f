package baton.abi.util;

import baton.abi.codec.Encodable;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueWriter;
import baton.abi.journal.Journal;
import baton.abi.journal.MarkWord;
import baton.abi.journal.Tracked;
import baton.abi.values.Barriers;

/**
 * Stands in for {@link java.lang.StringBuilder} in an application that stores or passes one. The
 * JDK's class is final, so this one only holds it: the compiler sends each call to {@link #read},
 * {@link #append} or {@link #edit}, and makes the call on what they return.
 */
public final class StringBuilder
    implements CharSequence, Appendable, Comparable<StringBuilder>, Tracked, Encodable {
  private static final int LENGTH = 0;
  private static final int TEXT = 1;

  private final java.lang.StringBuilder text;
  private long mark = Barriers.newMark();
  private long lengthSavedEpoch;
  private long textSavedEpoch;
  private int lengthBefore;

  StringBuilder() {
    this(new java.lang.StringBuilder());
  }

  public StringBuilder(java.lang.StringBuilder text) {
    this.text = text;
  }

  public java.lang.StringBuilder read() {
    return text;
  }

  /** Precedes a call that only adds at the end. {@link #changed} must follow the call. */
  public java.lang.StringBuilder append() {
    Journal journal = Barriers.journal();
    if (journal.isOld(mark, this) && lengthSavedEpoch != journal.epoch()) {
      journal.record(this, LENGTH, text.length(), null);
      lengthSavedEpoch = journal.epoch();
    }
    lengthBefore = text.length();
    return text;
  }

  /** Precedes any other change. {@link #changed} must follow the call. */
  public java.lang.StringBuilder edit() {
    Journal journal = Barriers.journal();
    if (journal.isOld(mark, this) && textSavedEpoch != journal.epoch()) {
      journal.record(this, TEXT, 0, text.toString());
      textSavedEpoch = journal.epoch();
      lengthSavedEpoch = journal.epoch();
    }
    lengthBefore = text.length();
    return text;
  }

  public StringBuilder changed() {
    if (MarkWord.isInState(mark)) {
      Barriers.journal().additions().addBytes(Math.max(text.length() - lengthBefore, 0));
    }
    return this;
  }

  @Override
  public long batonMark() {
    return mark;
  }

  @Override
  public void batonMark(long mark) {
    this.mark = mark;
  }

  @Override
  public void batonRestore(int slot, long length, Object oldText) {
    text.setLength((int) length);
    if (slot == TEXT) {
      text.append(oldText);
    }
  }

  @Override
  public StringBuilder append(CharSequence more) {
    append().append(more);
    return changed();
  }

  @Override
  public StringBuilder append(CharSequence more, int from, int to) {
    append().append(more, from, to);
    return changed();
  }

  @Override
  public StringBuilder append(char more) {
    append().append(more);
    return changed();
  }

  @Override
  public int length() {
    return text.length();
  }

  @Override
  public char charAt(int index) {
    return text.charAt(index);
  }

  @Override
  public CharSequence subSequence(int from, int to) {
    return text.subSequence(from, to);
  }

  @Override
  public int compareTo(StringBuilder other) {
    return text.compareTo(other.text);
  }

  @Override
  public String toString() {
    return text.toString();
  }

  @Override
  public boolean equals(Object other) {
    return Identity.same(this, other);
  }

  @Override
  public int hashCode() {
    return 0;
  }

  @Override
  public void writeContents(ValueWriter out) {
    out.count(text.length());
    out.uncounted().writeString(text.toString());
  }

  @Override
  public void readContents(ValueReader in) {
    text.append(in.uncounted().readString());
  }
}
