package baton.engine.state;

/** The last snapshot that this worker has applied: entities and request records, by stored key. */
public interface Store {
  /** Returns null if there is no such key. */
  byte[] read(byte[] key);

  /**
   * Clients choose keys, and must not know which collide, so a real store keeps this secret. No
   * result or order depends on it.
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
