package hostel;

import baton.Index;
import baton.Page;
import baton.Workflow;
import java.util.ArrayList;
import java.util.List;

/** Gives clients every operation of an index. A key is written like 12, ab or 12/ab, and each value begins with its key. */
public final class Shelves {
  private static final Index<String> ENTRIES = Index.named("shelves");

  private Shelves() {}

  @Workflow
  public static void put(String group, String key, String tag) {
    ENTRIES.of(group).put(parse(key), key + "=" + tag);
  }

  @Workflow
  public static boolean remove(String group, String key) {
    return ENTRIES.of(group).remove(parse(key));
  }

  /** Splits nodes, and may then abort, which must undo the splits. */
  @Workflow
  public static void fill(String group, int first, int count, int step, boolean aborts) {
    for (int i = 0; i < count; i++) {
      put(group, "" + (first + i * step), "f" + first);
    }
    if (aborts) {
      throw new IllegalStateException("filled");
    }
  }

  @Workflow
  public static List<String> take(
      String group, String from, String before, boolean reversed, int limit, boolean aborts) {
    List<String> taken = range(group, from, before, reversed).take(limit);
    if (aborts) {
      throw new IllegalStateException("took " + taken.size());
    }
    return taken;
  }

  @Workflow(readOnly = true)
  public static Page<String> page(
      String group, String from, String before, boolean reversed, int limit, String cursor) {
    return range(group, from, before, reversed).page(cursor, limit);
  }

  private static Index.Range<String> range(
      String group, String from, String before, boolean reversed) {
    Index.Range<String> range = ENTRIES.of(group).between(parse(from), parse(before));
    return reversed ? range.reversed() : range;
  }

  private static Object parse(String key) {
    if (key == null) {
      return null;
    }
    List<Object> parts = new ArrayList<>();
    for (String part : key.split("/")) {
      parts.add(Character.isDigit(part.charAt(0)) ? (Object) Long.valueOf(part) : part);
    }
    return parts.size() == 1 ? parts.get(0) : parts;
  }
}
