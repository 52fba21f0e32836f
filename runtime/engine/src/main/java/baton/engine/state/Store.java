package baton.engine.state;

import java.util.List;
import java.util.function.ObjIntConsumer;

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

  /**
   * Like {@link #read} for each key, which a disk can do much faster in one go. The values may not
   * fit the heap together, so the receiver gets each in turn, with its key's index. It must not use
   * this store.
   */
  default void readAll(HashedKey[] keys, ObjIntConsumer<byte[]> receiver) {
    for (int i = 0; i < keys.length; i++) {
      receiver.accept(read(keys[i]), i);
    }
  }

  /**
   * Whether reading that key is unlikely to wait for the disk. It does not wait itself. The answer
   * is only a guess, on which no result may depend.
   */
  default boolean isInMemory(HashedKey key) {
    return true;
  }

  /** Blocks while it brings those keys into memory. Any thread may call it. */
  default void fetch(List<HashedKey> keys) {}
}
