package baton.abi.codec;

/** The tags that stand for no {@link TypeCodec}. Stored state has them, so they never change. */
final class Tags {
  static final int NULL = 0;

  /** A string or an object that was met before, by its number. */
  static final int AGAIN = 1;

  /** The string that was written last. */
  static final int SAME_STRING = 2;

  static final int STRING = 3;
  static final int INTEGER = 4;

  /** A name, and then the frozen object that has it. */
  static final int FROZEN = 5;

  static final int LONG = 6;

  /** In an array, a count, and then the null or the string that occurs so many times in a row. */
  static final int RUN = 7;

  static final int FIRST_BUILT_IN = 8;

  /** Precedes an object whose identity was not stored. No built-in codec may take it. */
  static final int LOST_IDENTITY = 69;

  /** In stored state, a tag from here on is this plus a number of the {@link TypeDictionary}. */
  static final int FIRST_OWN = 104;

  private Tags() {}
}
