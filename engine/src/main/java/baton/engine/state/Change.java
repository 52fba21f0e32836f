package baton.engine.state;

/**
 * The new value of one stored key. Nothing is ever deleted. A key begins with its partition, in two
 * bytes with the high one first, so a partition is one range of a sorted store.
 */
public record Change(byte[] key, byte[] value) {
  public static int partitionOf(byte[] key) {
    return (key[0] & 0xFF) << 8 | (key[1] & 0xFF);
  }

  public int partition() {
    return partitionOf(key);
  }
}
