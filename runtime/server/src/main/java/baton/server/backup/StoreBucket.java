package baton.server.backup;

import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketUnavailable;
import java.io.IOException;
import java.util.Map;

/** A cluster's {@link Bucket}, in a store like that of a backup. */
public record StoreBucket(BackupStore store, String address) implements Bucket {
  /** A file is named for its bytes, so a write that is repeated leaves only one. */
  private static final int HASH_CHARACTERS = 32;

  private interface Request<T> {
    T send() throws IOException;
  }

  /** For a store whose name says all about where it is. */
  public StoreBucket(BackupStore store) {
    this(store, store.toString());
  }

  @Override
  public String write(String prefix, byte[] bytes) {
    String name = prefix + ProgramCache.hashOf(bytes).substring(0, HASH_CHARACTERS);
    return ask(
        name,
        () -> {
          store.write(name, bytes);
          return name;
        });
  }

  @Override
  public byte[] read(String name, long start, int length) {
    return ask(name, () -> store.read(name, start, length));
  }

  @Override
  public Map<String, Long> sizes(String prefix) {
    return ask(prefix + "*", () -> store.sizesOfNamesFrom(prefix));
  }

  @Override
  public void delete(String name) {
    var _ =
        ask(
            name,
            () -> {
              store.delete(name);
              return name;
            });
  }

  private static <T> T ask(String name, Request<T> request) {
    try {
      return request.send();
    } catch (IOException failure) {
      throw new BucketUnavailable(
          "the bucket fails at " + name + ": " + failure.getMessage(), failure);
    }
  }
}
