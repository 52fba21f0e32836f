package baton.cli;

import baton.engine.cluster.port.Settings;
import baton.server.disk.Disks;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;

/** Lets an operator change any number in {@link Settings}, by its name there. */
final class TuningOptions {
  @Option(
      names = "--set",
      paramLabel = "NAME=NUMBER",
      description = "Change a bound or a timeout, such as maxBatchSize or silenceMillis.")
  Map<String, Long> values = new LinkedHashMap<>();

  @Option(
      names = "--store",
      paramLabel = "KIND",
      description = "How the state is kept on disk: rocksdb (the default) or hash.")
  Disks store = Disks.ROCKSDB;

  Settings applyTo(Settings settings) {
    values.forEach((name, value) -> set(settings, name, value));
    return settings;
  }

  private static void set(Settings settings, String name, long value) {
    List<Field> fields =
        Arrays.stream(Settings.class.getFields())
            .filter(field -> field.getType() == int.class || field.getType() == long.class)
            .filter(field -> Character.isLowerCase(field.getName().charAt(0)))
            .toList();
    List<String> names = fields.stream().map(Field::getName).toList();
    if (!names.contains(name)) {
      throw new Mistake("--set knows " + String.join(", ", names) + ", but not " + name + ".");
    }
    Field field = fields.get(names.indexOf(name));
    if (value < 1 || (field.getType() == int.class && value > Integer.MAX_VALUE)) {
      throw new Mistake(value + " is out of range for " + name + ".");
    }
    try {
      field.set(settings, field.getType() == int.class ? (Object) (int) value : (Object) value);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
