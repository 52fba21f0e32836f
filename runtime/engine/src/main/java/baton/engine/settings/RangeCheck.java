package baton.engine.settings;

import baton.steps.Range;
import java.util.List;
import java.util.stream.Stream;

/** Throws {@link InvalidSetting} at a value outside the {@link Range} of its record component. */
public final class RangeCheck {
  private RangeCheck() {}

  /** For a record's constructor, whose fields are not yet set. Pass every component, in order. */
  public static void require(Class<? extends Record> type, Object... values) {
    List<Component> components = Component.of(type);
    if (values.length != components.size()) {
      throw new IllegalStateException(type.getSimpleName() + " must check every component");
    }
    for (int i = 0; i < values.length; i++) {
      Component component = components.get(i);
      if (values[i] instanceof Number number
          && !component.allows(number.longValue(), Long.MAX_VALUE)) {
        throw new InvalidSetting(component.refusal(number, Long.MAX_VALUE) + ".");
      }
    }
  }

  /** For a record that does not check itself. */
  public static void require(Record settings) {
    Stream<Component> components = Component.of(settings.getClass()).stream();
    require(settings.getClass(), components.map(part -> part.valueIn(settings)).toArray());
  }
}
