package baton.engine.state;

import java.util.List;

/** The last snapshot that this worker has applied: entities and request records, by stored key. */
public interface Store {
  /** Returns null if there is no such key. */
  byte[] read(byte[] key);

  /** Like {@link #read} for each key, which a disk can do much faster in one go. */
  default List<byte[]> readAll(List<byte[]> keys) {
    return keys.stream().map(this::read).toList();
  }
}
