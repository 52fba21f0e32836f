package baton.engine.settings;

import static java.util.stream.Collectors.joining;

import baton.steps.Range;
import java.util.Locale;
import java.util.stream.Stream;

/** Writes the table of docs/settings.md: every setting that has a {@link baton.steps.Help}. */
public final class SettingsReference {
  private SettingsReference() {}

  public static String markdown(Record defaults) {
    return "| name | default | range | meaning |\n| --- | --- | --- | --- |\n"
        + rows(defaults).collect(joining());
  }

  private static Stream<String> rows(Record settings) {
    return Component.of(settings.getClass()).stream()
        .flatMap(
            component ->
                switch (component.valueIn(settings)) {
                  case Record group -> rows(group);
                  case Object value when component.help() != null ->
                      Stream.of(row(component, value));
                  default -> Stream.empty();
                });
  }

  private static String row(Component component, Object value) {
    return "| `%s` | %s | %s | %s%s |\n"
        .formatted(
            component.name(),
            value instanceof Number number ? grouped(number.longValue()) : value,
            allowed(component.range()),
            component.help().value(),
            component.isAgreed() ? " All workers use the leader's value." : "");
  }

  private static String allowed(Range range) {
    if (range == null) {
      return "true or false";
    }
    String least = grouped(range.min());
    if (range.max() == Range.HEAP) {
      return least + " to the heap's size";
    }
    return least + " to " + grouped(range.max());
  }

  private static String grouped(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }
}
