package baton.server.effects;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * Reads the files of secrets that providers name. What a file held counts for a second, so a secret
 * can be replaced while the worker runs. Any thread may use this.
 *
 * @param <T> what a file's text means
 */
public final class SecretFiles<T> {
  private static final long FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_BYTES = 64 << 10;

  private record Reading<T>(T value, long nanos) {}

  private final BiFunction<String, Path, T> parser;
  private final Map<String, Reading<T>> readings = new ConcurrentHashMap<>();

  /** The parser may throw {@link IllegalArgumentException}, which must quote no secret. */
  public SecretFiles(BiFunction<String, Path, T> parser) {
    this.parser = parser;
  }

  /**
   * @throws IllegalArgumentException with a sentence for the operator
   */
  public T read(String name) {
    long now = System.nanoTime();
    if (readings.get(name) instanceof Reading<T> last && now - last.nanos < FRESH_NANOS) {
      return last.value;
    }
    Path file = Path.of(name);
    try {
      if (!file.isAbsolute() || !Files.isRegularFile(file) || Files.size(file) > MAX_BYTES) {
        throw new IllegalArgumentException(
            "This worker has no file "
                + file
                + " of up to 64 KB. Each needs it, at that full path.");
      }
      T value = parser.apply(Files.readString(file).replace("\uFEFF", ""), file);
      readings.put(name, new Reading<>(value, now));
      return value;
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "This worker cannot read " + file + " as UTF-8 text: " + failure + ".", failure);
    }
  }
}
