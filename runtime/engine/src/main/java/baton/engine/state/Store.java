package baton.engine.state;

/**
 * Read access to this worker's disk, which holds entities and request records as of the last
 * snapshot that it has applied.
 */
public interface Store {
  /** Returns null if there is no such key. */
  byte[] read(byte[] key);

  /**
   * Clients choose keys, and must not know which collide, so a real store keeps this seed secret.
   * No result or order depends on it.
   */
  default long hashSeed() {
    return 0;
  }

  default byte[] read(HashedKey key) {
    return read(key.bytes());
  }

  /** Like {@link #read} for each key, which a disk can do much faster in one go. */
  default byte[][] readAll(HashedKey[] keys) {
    byte[][] values = new byte[keys.length][];
    for (int i = 0; i < keys.length; i++) {
      values[i] = read(keys[i]);
    }
    return values;
  }
}
