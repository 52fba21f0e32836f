package baton.engine.settings;

import baton.steps.Range;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Treats a record of settings as a table of names and text, for {@code --set} and for the log. A
 * component is a boolean, an int or a long with a {@link Range}, or a record of further settings.
 */
public final class SettingsTable {
  private SettingsTable() {}

  /**
   * A copy with those values. They change together, so their order does not matter to a constructor
   * that compares two settings.
   *
   * @param heapBytes the largest value of a setting whose range ends at {@link Range#HEAP}
   * @throws InvalidSetting if a name or a value is refused
   */
  @SuppressWarnings("unchecked")
  public static <R extends Record> R with(R settings, Map<String, String> values, long heapBytes) {
    SortedMap<String, String> known = all(settings);
    for (String name : values.keySet()) {
      if (!known.containsKey(name)) {
        SortedMap<String, String> offered =
            collect(settings, part -> part.help() != null, new TreeMap<>());
        throw new InvalidSetting(
            "--set knows " + String.join(", ", offered.keySet()) + ", not " + name + ".");
      }
    }
    return (R) copy(settings, values, heapBytes);
  }

  public static SortedMap<String, String> all(Record settings) {
    return collect(settings, _ -> true, new TreeMap<>());
  }

  /** The values of the {@link Agreed} settings. */
  public static SortedMap<String, String> agreed(Record settings) {
    return collect(settings, Component::isAgreed, new TreeMap<>());
  }

  private static SortedMap<String, String> collect(
      Record settings, Predicate<Component> isWanted, SortedMap<String, String> table) {
    for (Component component : Component.of(settings.getClass())) {
      Object value = component.valueIn(settings);
      if (value instanceof Record group) {
        collect(group, isWanted, table);
      } else if (isWanted.test(component)
          && table.put(component.name(), value.toString()) != null) {
        throw new IllegalStateException("two settings are called " + component.name());
      }
    }
    return table;
  }

  private static Record copy(Record settings, Map<String, String> values, long heapBytes) {
    List<Component> components = Component.of(settings.getClass());
    Object[] arguments = new Object[components.size()];
    for (int i = 0; i < arguments.length; i++) {
      Component component = components.get(i);
      Object present = component.valueIn(settings);
      String text = values.get(component.name());
      if (present instanceof Record group) {
        arguments[i] = copy(group, values, heapBytes);
      } else {
        arguments[i] = text == null ? present : parse(component, text, present, heapBytes);
      }
    }
    Class<?>[] types = components.stream().map(Component::type).toArray(Class<?>[]::new);
    try {
      return settings.getClass().getConstructor(types).newInstance(arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause() instanceof InvalidSetting invalid ? invalid : new IllegalStateException(e);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Object parse(Component component, String text, Object present, long heapBytes) {
    boolean isInRange =
        component.range() != null
            && text.matches("-?\\d{1,18}")
            && component.allows(Long.parseLong(text), heapBytes);
    return switch (present) {
      case Integer _ when isInRange -> Integer.valueOf(text);
      case Long _ when isInRange -> Long.valueOf(text);
      case Boolean _ when text.matches("true|false") -> Boolean.valueOf(text);
      default ->
          throw new InvalidSetting(
              "%s, and by default is %s.".formatted(component.refusal(text, heapBytes), present));
    };
  }
}
