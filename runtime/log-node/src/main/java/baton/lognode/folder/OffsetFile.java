package baton.lognode.folder;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** An offset for each replica, by the name of its folder, in the format of Kafka's checkpoints. */
record OffsetFile(Path file) {
  static final Pattern ENTRY = Pattern.compile("([\\w.-]+) (\\d{1,9}) (\\d{1,18})");

  /** Skips whatever is not an entry. */
  Map<String, Long> read() throws IOException {
    Map<String, Long> offsets = new TreeMap<>();
    for (String line : text().lines().toList()) {
      Matcher entry = ENTRY.matcher(line);
      if (entry.matches()) {
        offsets.put(entry.group(1) + "-" + entry.group(2), Long.parseLong(entry.group(3)));
      }
    }
    return offsets;
  }

  void write(Map<String, Long> offsets) throws IOException {
    DurableFiles.replace(file, format(offsets));
  }

  /** Empty unless the file is just as {@link #writeSealed} left it. */
  Map<String, Long> readSealed() throws IOException {
    Map<String, Long> offsets = read();
    return text().equals(sealed(offsets)) ? offsets : Map.of();
  }

  void writeSealed(Map<String, Long> offsets) throws IOException {
    DurableFiles.replace(file, sealed(offsets));
  }

  /** Those that are left out keep their offsets, for as long as their folders exist. */
  void updateSealed(Map<String, Long> offsets) throws IOException {
    Map<String, Long> before = readSealed();
    Map<String, Long> after = new TreeMap<>(before);
    after.keySet().removeIf(replica -> !Files.exists(file.resolveSibling(replica)));
    after.putAll(offsets);
    if (!after.equals(before)) {
      writeSealed(after);
    }
  }

  private String text() throws IOException {
    return Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
  }

  private static String sealed(Map<String, Long> offsets) {
    CRC32C checksum = new CRC32C();
    checksum.update(format(offsets).getBytes(StandardCharsets.ISO_8859_1));
    return format(offsets) + checksum.getValue() + "\n";
  }

  private static String format(Map<String, Long> offsets) {
    StringBuilder text = new StringBuilder("0\n" + offsets.size() + "\n");
    new TreeMap<>(offsets)
        .forEach(
            (replica, offset) ->
                text.append(replica.replaceFirst("-(\\d+)$", " $1") + " " + offset + "\n"));
    return text.toString();
  }
}
