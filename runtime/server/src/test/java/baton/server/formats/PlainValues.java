package baton.server.formats;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/** Every plain value within a record, as {@code path=value}. */
final class PlainValues {
  private PlainValues() {}

  static List<String> of(Object value) throws ReflectiveOperationException {
    List<String> lines = new ArrayList<>();
    add("", value, lines);
    return lines;
  }

  private static void add(String path, Object value, List<String> lines)
      throws ReflectiveOperationException {
    switch (value) {
      case Record record -> {
        for (RecordComponent component : record.getClass().getRecordComponents()) {
          add(path + "." + component.getName(), component.getAccessor().invoke(record), lines);
        }
      }
      case List<?> list -> {
        for (int i = 0; i < list.size(); i++) {
          add(path + "[" + i + "]", list.get(i), lines);
        }
      }
      case byte[] bytes -> lines.add(path + "=" + HexFormat.of().formatHex(bytes));
      default -> lines.add(path + "=" + value);
    }
  }
}
