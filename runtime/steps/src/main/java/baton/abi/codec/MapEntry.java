package baton.abi.codec;

/** What the codecs and the rules for sharing must know about an entry of a stand-in map. */
public abstract class MapEntry {
  /** What identifies the entry's map. Null for a pair that is not the live entry of any map. */
  public abstract Object owner();
}
