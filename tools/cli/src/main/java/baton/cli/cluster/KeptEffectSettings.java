package baton.cli.cluster;

import baton.cli.effects.EffectOptions;
import baton.command.Flags;
import baton.command.UsageException;
import com.fasterxml.jackson.core.type.TypeReference;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What {@code baton dev} was told of each class of effect, so that a later start does not exceed a
 * provider's limit. It keeps no URL, and so sends nothing unasked.
 */
public final class KeptEffectSettings {
  private final Path file;
  private final SortedMap<String, String> values = new TreeMap<>();

  public KeptEffectSettings(Path folder) throws IOException {
    file = folder.resolve("effect-settings.json");
    if (Files.exists(file)) {
      String advice = "Correct or delete that line.";
      values.putAll(FolderJson.read(file, new TypeReference<Map<String, String>>() {}, advice));
    }
  }

  /** Gives the options what they leave out for a class that has a URL, and takes what they have. */
  public void mergeWith(EffectOptions options) {
    values.forEach((key, value) -> offer(key, value, options));
    options
        .settings()
        .forEach((flag, given) -> given.forEach((name, value) -> take(flag + " " + name, value)));
  }

  public void save() throws IOException {
    if (!values.isEmpty()) {
      FolderJson.write(file, values);
    }
  }

  private void offer(String key, String value, EffectOptions options) {
    String[] parts = key.split(" ", 2);
    if (parts.length < 2 || !EffectOptions.SETTINGS.contains(parts[0]) || value == null) {
      throw new UsageException(
          "%s has no proper setting in \"%s\"; correct or delete that line.".formatted(file, key));
    }
    if (options.hasUrl(parts[1])
        && options.settings().get(parts[0]).putIfAbsent(parts[1], value) == null) {
      System.out.printf("Using %s=%s, which is kept in %s%n", key, value, file);
    }
  }

  private void take(String key, String value) {
    values.put(key, KeptFlags.isFile(key) ? Flags.path(value).toAbsolutePath().toString() : value);
  }
}
