package baton.server.backup;

import baton.engine.cluster.port.Bucket;
import baton.engine.cluster.port.BucketUnavailable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;

/** A cluster's {@link Bucket}, in a store like that of a backup. */
public record StoreBucket(BackupStore store, String address) implements Bucket {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int RANDOM_BYTES = 12;

  private interface Request<T> {
    T send() throws IOException;
  }

  /** For a store whose name says all about where it is. */
  public StoreBucket(BackupStore store) {
    this(store, store.toString());
  }

  @Override
  public String write(String prefix, byte[] bytes) {
    byte[] random = new byte[RANDOM_BYTES];
    RANDOM.nextBytes(random);
    String name = prefix + HexFormat.of().formatHex(random);
    return ask(
        name,
        () -> {
          try (BackupStore.Upload upload = store.create(name)) {
            upload.expect(bytes.length);
            upload.write(bytes);
            upload.finish();
          }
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
