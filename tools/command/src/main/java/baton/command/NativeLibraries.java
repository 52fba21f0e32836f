package baton.command;

import com.github.luben.zstd.util.Native;

/**
 * The libraries that unpack themselves into the temporary folder. Only zstd is needed, since LZ4
 * and Netty go on in Java where theirs do not load.
 */
public final class NativeLibraries {
  private NativeLibraries() {}

  /**
   * For a command that is sure to need zstd. Its first use would be in the middle of the work, when
   * the disk may also be too full to unpack it.
   */
  public static void load() {
    try {
      Native.load();
    } catch (LinkageError failure) {
      throw explain(failure);
    }
  }

  static UsageException explain(LinkageError failure) {
    return new UsageException(
        ("Cannot load a library from %s, which must be writable and not mounted noexec."
                + " Name another folder with BATON_JAVA_OPTS=-Djava.io.tmpdir=DIR. The cause: %s")
            .formatted(
                System.getProperty("java.io.tmpdir"),
                String.valueOf(failure.getMessage()).lines().findFirst().orElse("")),
        failure);
  }
}
