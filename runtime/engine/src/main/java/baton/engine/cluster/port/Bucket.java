package baton.engine.cluster.port;

import java.util.Map;

/**
 * Durable files beside the {@link Log}, each written once, which all workers share. Only jobs call
 * it, several at once. Every method blocks, and throws {@link BucketUnavailable} if it fails.
 * Callers retry, and bring their own checksums.
 */
public interface Bucket {
  /** Does not block. Its service, name and prefix, as the operator has given them. */
  String address();

  /**
   * Returns the file's name once it is durable. That begins with the prefix, and has never been
   * used for other bytes, so a repeated write need leave no second file. After a failure, the file
   * may still appear at any later time.
   */
  String write(String prefix, byte[] bytes);

  /** Fails if the file is missing. It returns fewer bytes if the file ends early. */
  byte[] read(String name, long start, int length);

  /** The size of each file whose name begins with the prefix. */
  Map<String, Long> sizes(String prefix);

  /** Does nothing if there is no such file. */
  void delete(String name);
}
