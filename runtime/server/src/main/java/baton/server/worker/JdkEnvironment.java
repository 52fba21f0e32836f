package baton.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.TreeSet;
import java.util.zip.CRC32C;

/**
 * Names what the JDK's answers to an application depend on: its release, and the data and options
 * that can differ within one release. The classes and the locale data go with the release.
 */
final class JdkEnvironment {
  static final String OWN = of(System.getProperties());

  private JdkEnvironment() {}

  /** Such as {@code 25.0.1/1c0ffee5}. It is short, since every manifest holds it. */
  static String of(Properties system) {
    Path lib = Path.of(system.getProperty("java.home"), "lib");
    String currencies = lib.resolve("currency.properties").toString();
    CRC32C checksum = new CRC32C();
    checksum.update(contentOf(lib.resolve("tzdb.dat")));
    checksum.update(contentOf(Path.of(system.getProperty("java.util.currency.data", currencies))));
    for (String name : new TreeSet<>(system.stringPropertyNames())) {
      if (changesResults(name)) {
        checksum.update((name + "=" + system.getProperty(name) + "\n").getBytes(UTF_8));
      }
    }
    return "%s/%08x".formatted(system.getProperty("java.version"), checksum.getValue());
  }

  private static boolean changesResults(String property) {
    return List.of("java.locale.", "java.time.", "java.util.Arrays.", "jdk.calendar.").stream()
        .anyMatch(property::startsWith);
  }

  /** The JDK passes over a file of currencies that it cannot read. */
  private static byte[] contentOf(Path file) {
    try {
      return Files.isRegularFile(file) && Files.isReadable(file)
          ? Files.readAllBytes(file)
          : new byte[0];
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
