package baton.abi.charges;

import baton.abi.JdkNames;
import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.util.Collection;
import java.util.Map;
import java.util.StringJoiner;

/**
 * Turns the application's values into text where no compiled call of {@code toString} stands, and
 * so nothing else would keep an address out of it.
 */
public final class Printing {
  private Printing() {}

  /**
   * For the message of one of the JDK's exceptions. The application may catch that, so a value that
   * would show an address does not abort the request, and goes by the name of its class.
   */
  public static String inMessage(Object value) {
    return Nesting.isPrintable(value, meter())
        ? String.valueOf(value)
        : JdkNames.asInTheJdk(value.getClass().getTypeName()).replaceFirst("/0x.*", "");
  }

  /** What an application's collection inherits as its {@code toString}. */
  public static String ofCollection(Collection<?> elements) {
    StringJoiner text = new StringJoiner(", ", "[", "]");
    for (Object element : elements) {
      text.add(element == elements ? "(this Collection)" : of(element));
    }
    return text.toString();
  }

  public static String ofMap(Map<?, ?> map) {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      Object key = entry.getKey();
      Object value = entry.getValue();
      text.add(
          (key == map ? "(this Map)" : of(key)) + "=" + (value == map ? "(this Map)" : of(value)));
    }
    return text.toString();
  }

  public static String ofEntry(Map.Entry<?, ?> entry) {
    return of(entry.getKey()) + "=" + of(entry.getValue());
  }

  private static String of(Object value) {
    Meter meter = meter();
    Nesting.printed(value, meter);
    // These collections may nest without end, and no method of the application's need be between.
    Context context = Context.current();
    int depth = context.descend();
    String text = String.valueOf(value);
    context.depth = depth - 1;
    Text.characters(text, meter);
    return text;
  }

  private static Meter meter() {
    return Context.current().meter;
  }
}
