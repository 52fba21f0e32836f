package baton.cli.worker;

import baton.cli.Mistake;
import baton.engine.cluster.port.Settings;
import baton.engine.schedule.Policy;
import baton.server.disk.Disks;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** Lets an operator change anything in {@link Settings}, its limits and its tuning, by name. */
final class TuningOptions {
  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "Change a bound, timeout or limit, such as maxBatchSize or silenceMillis.")
  Map<String, String> values = new LinkedHashMap<>();

  @Option(
      names = "--store",
      paramLabel = "KIND",
      description = "How the state is kept on disk: hash (the default) or rocksdb.")
  Disks store = Disks.HASH;

  private final List<String> knownNames = new ArrayList<>();

  Settings applyTo(Settings settings) throws ReflectiveOperationException {
    changeFieldsOf(settings);
    changeFieldsOf(settings.tuning);
    for (String name : values.keySet()) {
      if (!knownNames.contains(name)) {
        throw new Mistake("--set knows " + String.join(", ", knownNames) + ", not " + name + ".");
      }
    }
    long leastHeapBytes = settings.limits.allocatedBytes() / 4 * 5;
    if (Runtime.getRuntime().maxMemory() < leastHeapBytes) {
      throw new Mistake(
          "These limits need a heap of %d MB; give more, or lower allocatedBytes with --set."
              .formatted(leastHeapBytes >> 20));
    }
    return settings;
  }

  private void changeFieldsOf(Object holder) throws ReflectiveOperationException {
    for (Field field : holder.getClass().getFields()) {
      if (!Modifier.isFinal(field.getModifiers())) {
        field.set(holder, changed(field.getName(), field.get(holder)));
      }
    }
  }

  private Object changed(String name, Object present) throws ReflectiveOperationException {
    if (present instanceof Record record) {
      return changed(record);
    }
    knownNames.add(name);
    String text = values.get(name);
    try {
      return text == null ? present : parse(text, present);
    } catch (IllegalArgumentException | ArithmeticException wrong) {
      throw new Mistake(name + " cannot be " + text + "; by default it is " + present + ".");
    }
  }

  private Record changed(Record record) throws ReflectiveOperationException {
    RecordComponent[] parts = record.getClass().getRecordComponents();
    Object[] arguments = new Object[parts.length];
    for (int i = 0; i < parts.length; i++) {
      arguments[i] = changed(parts[i].getName(), parts[i].getAccessor().invoke(record));
    }
    Class<?>[] types = Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return record.getClass().getConstructor(types).newInstance(arguments);
  }

  private static Object parse(String text, Object like) {
    return switch (like) {
      case Integer _ -> Math.toIntExact(count(text));
      case Long _ -> count(text);
      case Double _ -> Double.valueOf(text);
      case Boolean _ when text.matches("true|false") -> Boolean.valueOf(text);
      case List<?> _ ->
          Stream.of(text.toUpperCase(Locale.ROOT).split(",")).map(Policy::valueOf).toList();
      default -> throw new IllegalArgumentException();
    };
  }

  private static long count(String text) {
    if (!text.matches("\\d+")) {
      throw new IllegalArgumentException();
    }
    return Long.parseLong(text);
  }
}
