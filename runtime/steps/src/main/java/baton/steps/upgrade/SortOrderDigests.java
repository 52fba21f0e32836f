package baton.steps.upgrade;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What decides the order of a program's sorted collections, as the compiler found it. They are
 * stored in order and never sorted again, so a deploy must leave that alone.
 *
 * @param meanings of each comparator, key function and comparable class, by its name
 */
public record SortOrderDigests(List<Source> sources, Map<String, Meaning> meanings) {
  public static final String RESOURCE = "META-INF/baton/orders";

  /**
   * Ends the name of a second meaning, where that differs. The first is computed as 0.2.0 did, and
   * changes with every Comparable or function that a library's comparator could be given.
   */
  public static final String NARROW = "#narrow";

  /**
   * A place that makes a sorted collection which may be stored.
   *
   * @param field the class and name of the field that alone holds it, or else empty
   * @param parts the names of the meanings and callbacks that its comparator is made of
   */
  public record Source(String className, String field, boolean mayBeNatural, List<String> parts) {}

  /**
   * A digest of the code that a comparison runs.
   *
   * @param enums the names of those that it may compare, and of its callbacks
   */
  public record Meaning(long digest, List<String> enums) {
    /** Stands among the enums if the code may read the name of any enum's constant. */
    public static final String ANY_ENUM_BY_NAME = "*";
  }

  /**
   * A method that a comparison reaches only through one of the JDK's types, such as a key function
   * that was passed in. Each class's own has a meaning, under the name {@code Class#method}.
   *
   * @param className empty if it may be that of any stored object
   */
  public record Callback(String className, String method) {
    public static final String APPLY = "apply";
    public static final String COMPARE = "compare";
    public static final String COMPARE_TO = "compareTo";

    /** No class has a method for this. It changes with a rename. */
    public static final String CLASS_NAME = "getClass";

    /** All the forms of {@code apply} count as one, and so does Kotlin's {@code invoke}. */
    public static String nameOf(String method) {
      return method.startsWith("applyAs") || method.equals("invoke") ? APPLY : method;
    }

    static boolean isOne(String name) {
      return name.contains("#");
    }

    public static Stream<Callback> among(List<String> names) {
      return names.stream()
          .filter(Callback::isOne)
          .map(name -> name.split("#"))
          .map(halves -> new Callback(halves[0], halves[1]));
    }

    @Override
    public String toString() {
      return className + "#" + method;
    }
  }

  /** Null if there is none of that name. */
  Meaning narrowMeaningOf(String name) {
    return meanings.getOrDefault(name + NARROW, meanings.get(name));
  }

  /** The same, with more sources. */
  public SortOrderDigests with(List<Source> more) {
    return new SortOrderDigests(Stream.concat(sources.stream(), more.stream()).toList(), meanings);
  }

  public byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeUnsigned(sources.size());
    for (Source source : sources) {
      out.writeString(source.className).writeString(source.field).writeBoolean(source.mayBeNatural);
      write(out, source.parts);
    }
    meanings.forEach(
        (name, meaning) -> write(out.writeString(name).writeLong(meaning.digest), meaning.enums));
    return out.toByteArray();
  }

  public static SortOrderDigests fromBytes(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    SortOrderDigests orders = new SortOrderDigests(new ArrayList<>(), new TreeMap<>());
    for (int left = in.readCount(); left > 0; left--) {
      orders.sources.add(new Source(in.readString(), in.readString(), in.readBoolean(), read(in)));
    }
    while (in.hasMore()) {
      orders.meanings.put(in.readString(), new Meaning(in.readLong(), read(in)));
    }
    return orders;
  }

  private static void write(ByteWriter out, List<String> names) {
    out.writeUnsigned(names.size());
    names.forEach(out::writeString);
  }

  private static List<String> read(ByteReader in) {
    List<String> names = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      names.add(in.readString());
    }
    return names;
  }
}
