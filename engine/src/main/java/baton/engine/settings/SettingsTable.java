package baton.engine.settings;

import baton.steps.Range;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The public fields of a settings object, by name and as text. A final field is a group of further
 * settings, and each component of a record is a setting. A setting is an int or a long, which needs
 * a {@link Range}, or a boolean, an enum or a list of enums.
 */
public final class SettingsTable {
  /** {@code component} is null unless the field holds a record. */
  private record Setting(Object group, Field field, RecordComponent component) {
    String name() {
      return component == null ? field.getName() : component.getName();
    }

    Type type() {
      return component == null ? field.getGenericType() : component.getGenericType();
    }

    Range range() {
      return (component == null ? field : component).getAnnotation(Range.class);
    }

    Object get() {
      try {
        Object held = field.get(group);
        return component == null ? held : component.getAccessor().invoke(held);
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    void set(Object value) {
      try {
        field.set(group, component == null ? value : recordWith(value));
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException(e);
      }
    }

    private Object recordWith(Object value) throws ReflectiveOperationException {
      RecordComponent[] parts = field.getType().getRecordComponents();
      Object[] arguments =
          Stream.of(parts)
              .map(
                  part ->
                      part.getName().equals(name()) ? value : new Setting(group, field, part).get())
              .toArray();
      Class<?>[] types = Stream.of(parts).map(RecordComponent::getType).toArray(Class<?>[]::new);
      return field.getType().getConstructor(types).newInstance(arguments);
    }
  }

  private final SortedMap<String, Setting> settings = new TreeMap<>();
  private final long heapBytes;

  /** {@code heapBytes} is the largest value of a setting whose range ends at {@link Range#HEAP}. */
  public SettingsTable(Object root, long heapBytes) {
    this.heapBytes = heapBytes;
    addGroup(root);
  }

  /** Throws {@link InvalidSetting}, and changes nothing, unless the value is within its range. */
  public void set(String name, String text) {
    Setting setting = find(name);
    Object value = parse(setting, text);
    if (value instanceof Number number) {
      Range range = setting.range();
      long max = range.max() == Range.HEAP ? heapBytes : range.max();
      if (number.longValue() < range.min() || number.longValue() > max) {
        throw invalid(setting, text);
      }
    }
    setting.set(value);
  }

  /** The present values of the {@link Agreed} settings. */
  public SortedMap<String, String> agreed() {
    SortedMap<String, String> values = new TreeMap<>();
    settings.forEach(
        (name, setting) -> {
          if (setting.field().isAnnotationPresent(Agreed.class)) {
            values.put(name, format(setting.get()));
          }
        });
    return values;
  }

  /** Takes what {@link #agreed} gave on some worker, which checked the ranges when it started. */
  public void adopt(Map<String, String> values) {
    values.forEach((name, text) -> find(name).set(parse(find(name), text)));
  }

  private void addGroup(Object group) {
    for (Field field : group.getClass().getFields()) {
      if (Modifier.isStatic(field.getModifiers())) {
        continue;
      }
      Setting whole = new Setting(group, field, null);
      if (Modifier.isFinal(field.getModifiers())) {
        addGroup(whole.get());
      } else if (field.getType().isRecord()) {
        Stream.of(field.getType().getRecordComponents())
            .forEach(part -> add(new Setting(group, field, part)));
      } else {
        add(whole);
      }
    }
  }

  private void add(Setting setting) {
    if (setting.get() instanceof Number && setting.range() == null) {
      throw new IllegalStateException(setting.name() + " needs a @Range");
    }
    if (settings.put(setting.name(), setting) != null) {
      throw new IllegalStateException("two settings are called " + setting.name());
    }
  }

  private Setting find(String name) {
    Setting setting = settings.get(name);
    if (setting == null) {
      throw new InvalidSetting(
          "--set knows " + String.join(", ", settings.keySet()) + ", not " + name + ".");
    }
    return setting;
  }

  private Object parse(Setting setting, String text) {
    return switch (setting.get()) {
      case Integer _ when text.matches("-?\\d{1,10}") && fitsInt(Long.parseLong(text)) ->
          Integer.valueOf(text);
      case Long _ when text.matches("-?\\d{1,18}") -> Long.valueOf(text);
      case Boolean _ when text.matches("true|false") -> Boolean.valueOf(text);
      case Enum<?> _ -> constant(setting, text);
      case List<?> _ ->
          Stream.of(text.split(",", -1)).map(word -> constant(setting, word)).toList();
      default -> throw invalid(setting, text);
    };
  }

  private static boolean fitsInt(long value) {
    return value == (int) value;
  }

  private Object constant(Setting setting, String word) {
    return Stream.of(constantsOf(setting))
        .filter(constant -> format(constant).equalsIgnoreCase(word))
        .findFirst()
        .orElseThrow(() -> invalid(setting, word));
  }

  private static Object[] constantsOf(Setting setting) {
    Type type =
        setting.type() instanceof ParameterizedType list
            ? list.getActualTypeArguments()[0]
            : setting.type();
    return ((Class<?>) type).getEnumConstants();
  }

  private static String format(Object value) {
    return switch (value) {
      case List<?> list ->
          list.stream().map(SettingsTable::format).collect(Collectors.joining(","));
      case Enum<?> constant -> constant.name().toLowerCase(Locale.ROOT);
      default -> value.toString();
    };
  }

  private InvalidSetting invalid(Setting setting, String text) {
    Range range = setting.range();
    String allowed =
        switch (setting.get()) {
          case Number _ when range.max() == Range.HEAP ->
              "a whole number from %d to %d, the size of the heap"
                  .formatted(range.min(), heapBytes);
          case Number _ -> "a whole number from %d to %d".formatted(range.min(), range.max());
          case Boolean _ -> "true or false";
          default -> "one of " + format(Arrays.asList(constantsOf(setting)));
        };
    return new InvalidSetting(
        "%s cannot be %s; it must be %s, and by default is %s."
            .formatted(setting.name(), text, allowed, format(setting.get())));
  }
}
