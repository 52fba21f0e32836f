package baton.conformance.values;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The sources of an application whose types are drawn from a seed. For each type, {@code make}
 * draws a graph of objects, and {@code show} prints all that Java can tell of one: its values,
 * which parts are one object or a constant, and how its collections behave. Neither uses Baton.
 */
final class DrawnApplication {
  /**
   * @param isOdd whether it may be refused
   * @param isComparable whether it can be a key of a map, or an element of a hashed or sorted set
   * @param isReifiable whether it can be an element of an array
   */
  record Type(
      int number,
      String java,
      String kotlin,
      boolean isOdd,
      boolean isComparable,
      boolean isReifiable,
      int depth) {
    String make() {
      return "make" + number + "(d)";
    }

    String show(String value) {
      return "show" + number + "(" + value + ", s);";
    }
  }

  private static final int MAX_DEPTH = 4;

  private static final String SUPPORT =
      """
      public record Twice<T>(T first, T second) {}
      public static final Comparator<String> BY_LENGTH = Comparator.comparing(String::length).thenComparing(Comparator.naturalOrder());
      public static final Comparator<String> BY_LAMBDA = (a, b) -> b.compareTo(a);
      public enum ByEnum implements Comparator<String> { ONLY; public int compare(String a, String b) { return b.compareTo(a); } }
      public static final class Box extends Entity {
        private final Object value;
        Box(String key, Object value) { super(key); this.value = value; }
        Object value() { return value; }
      }
      static final class Draw {
        final Random random;
        final Map<Integer, List<Object>> made = new HashMap<>();
        Draw(long seed) { random = new Random(seed * 7919); }
        int below(int bound) { return random.nextInt(bound); }
        Object again(int type) {
          List<Object> earlier = made.get(type);
          return earlier != null && below(3) == 0 ? earlier.get(below(earlier.size())) : null;
        }
        <T> T keep(int type, T value) {
          made.computeIfAbsent(type, key -> new ArrayList<>()).add(value);
          return value;
        }
      }
      static final class Shown {
        final StringBuilder text = new StringBuilder();
        final List<Object> seen = new ArrayList<>();
        boolean isResult;
        void add(Object part) { text.append(part).append(' '); }
        boolean isSeen(Object value) {
          // An empty array has no identity in a result, as docs/client.md says.
          if (isResult && value instanceof Object[] array && array.length == 0) return false;
          for (int i = 0; i < seen.size(); i++) if (seen.get(i) == value) { add("#" + i); return true; }
          seen.add(value);
          return false;
        }
      }
      """;

  final List<Type> types = new ArrayList<>();
  private final Random random;
  private final boolean isKotlin;
  private final StringBuilder methods = new StringBuilder(SUPPORT);
  private final StringBuilder javaClasses = new StringBuilder();
  private final StringBuilder kotlinClasses = new StringBuilder();
  private final StringBuilder makers = new StringBuilder();
  private final StringBuilder constants = new StringBuilder();

  DrawnApplication(long seed, int count, boolean isKotlin) {
    random = new Random(seed);
    this.isKotlin = isKotlin;
    scalar(
        "String", "String", "List.of(\"\", \"a\", \"B\", \"b c;%\", \"pear/7\").get(d.below(5))");
    scalar("Long", "Long", "(long) d.below(400) - 100");
    scalar("Integer", "Int", "d.below(9)");
    scalar("Double", "Double", "d.below(9) / -4.0");
    scalar("BigDecimal", "java.math.BigDecimal", "BigDecimal.valueOf(d.below(9) * 10 + 1, 2)");
    scalar("LocalDate", "java.time.LocalDate", "LocalDate.ofEpochDay(d.below(9))");
    scalar("DayOfWeek", "java.time.DayOfWeek", "DayOfWeek.of(1 + d.below(7))");
    while (types.size() < count) {
      switch (random.nextInt(7)) {
        case 0, 1 -> collection();
        case 2 -> map();
        case 3 -> wrapper();
        default -> object();
      }
    }
  }

  private void scalar(String java, String kotlin, String make) {
    add(
        new Type(types.size(), java, kotlin, false, true, true, 0),
        "return " + make + ";",
        "s.add(v);");
  }

  private void add(Type type, String make, String show) {
    types.add(type);
    methods.append(
        """
        static $T make$N(Draw d) { %s }
        static void show$N($T v, Shown s) { if (v == null) { s.add(null); return; } s.add("("); %s s.add(")"); }
        @Workflow public static $T made$N(long seed) { return make$N(new Draw(seed)); }
        @Workflow public static String shown$N($T first, $T second) { return textOf$N(first, second, false); }
        public static String textOf$N($T first, $T second, boolean isResult) {
          Shown s = new Shown();
          s.isResult = isResult;
          show$N(first, s);
          show$N(second, s);
          return s.text.toString();
        }
        @Workflow public static Box store$N(String key, $T value) { return new Box(key, value); }
        @Workflow public static Twice<$T> fetch$N(Box box) { return new Twice<>(($T) box.value(), ($T) box.value()); }
        public static Twice<$T> pair$N(long seed) { Draw d = new Draw(seed); return new Twice<>(make$N(d), make$N(d)); }
        """
            .formatted(make, show)
            .replace("$T", type.java)
            .replace("$N", "" + type.number));
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private Type part() {
    boolean mayBeOdd = random.nextInt(5) == 0;
    List<Type> fitting =
        types.stream().filter(each -> each.depth < MAX_DEPTH && (mayBeOdd || !each.isOdd)).toList();
    return fitting.get(Math.max(random.nextInt(fitting.size()), random.nextInt(fitting.size())));
  }

  private Type key() {
    return random.nextBoolean()
        ? types.getFirst()
        : oneOf(types.stream().filter(Type::isComparable).toList());
  }

  private Type holding(Type part, String java, String kotlin, boolean isOdd) {
    return new Type(types.size(), java, kotlin, isOdd || part.isOdd, false, false, part.depth + 1);
  }

  /** Begins a method that may return an object which it has returned before. */
  private static String again() {
    return "if (d.again($N) instanceof Object again) return ($T) again; ";
  }

  /** The comparator of a sorted container of those keys, as an argument of its constructor. */
  private String order(Type key) {
    return oneOf(
            key.number == 0
                ? List.of(
                    "",
                    "Comparator.reverseOrder()",
                    "String.CASE_INSENSITIVE_ORDER",
                    "BY_LENGTH",
                    "BY_LAMBDA",
                    "ByEnum.ONLY")
                : List.of("", "Comparator.<" + key.java + ">reverseOrder()"))
        .replace("Comparator.reverseOrder()", "Comparator.<String>reverseOrder()");
  }

  private void collection() {
    List<String> choice =
        List.of(
            oneOf(
                    List.of(
                        "ArrayList List Collection Iterable",
                        "LinkedList List Deque Queue",
                        "ArrayDeque Deque Queue Collection",
                        "LinkedHashSet Set Collection",
                        "HashSet Set Collection",
                        "TreeSet Set SortedSet Collection",
                        "TreeSet Set NavigableSet Iterable",
                        "PriorityQueue Queue PriorityQueue Collection"))
                .split(" "));
    String actual = choice.getFirst();
    String declared = oneOf(choice.subList(1, choice.size()));
    boolean isSorted = actual.matches("TreeSet|PriorityQueue");
    Type element = isSorted || actual.equals("HashSet") ? key() : part();
    boolean isReadOnly = declared.matches("List|Set") && random.nextInt(4) == 0;
    String kotlin =
        declared.matches("List|Set|Collection|Iterable") ? declared : "java.util." + declared;
    String make =
        "%s var all = new %s<%s>(%s); for (int left = d.below(4); left > 0; left--) all.add(%s); return %s;"
            .formatted(
                isReadOnly ? "" : again(),
                actual,
                element.java,
                isSorted ? order(element) : "",
                element.make(),
                isReadOnly ? "Collections.unmodifiable" + declared + "(all)" : "d.keep($N, all)");
    String behaviour =
        """
        if (s.isSeen(v)) return;
        Object o = v;
        s.add((o instanceof List) + "," + (o instanceof Set) + "," + (o instanceof Queue) + "," + (o instanceof SortedSet) + "," + (o instanceof PriorityQueue));
        if (o instanceof SortedSet<?> set) s.add(nameOf(set.comparator()));
        if (o instanceof PriorityQueue<?> queue) s.add(nameOf(queue.comparator()));
        """;
    String elements =
        actual.equals("HashSet") ? "new TreeSet<>((Collection<" + element.java + ">) v)" : "v";
    add(
        holding(
            element,
            declared + "<" + element.java + ">",
            kotlin + "<@JvmSuppressWildcards " + element.kotlin + ">",
            false),
        make,
        (isReadOnly ? "" : behaviour)
            + "for (var each : "
            + elements
            + ") "
            + element.show("each"));
  }

  private void map() {
    Type key = key();
    Type value = part();
    String actual =
        oneOf(List.of("HashMap", "LinkedHashMap", "TreeMap", "TreeMap", "access", "odd"));
    boolean isOdd = actual.equals("odd");
    String arguments = "<" + key.java + ", " + value.java + ">";
    String empty =
        switch (actual) {
          case "TreeMap" -> "new TreeMap" + arguments + "(" + order(key) + ")";
          case "access" -> "new LinkedHashMap" + arguments + "(16, 0.75f, true)";
          case "odd" -> "new TreeMap" + arguments + "((a, b) -> b.compareTo(a))";
          default ->
              (key.java.equals("DayOfWeek")
                  ? "new EnumMap" + arguments + "(DayOfWeek.class)"
                  : "new " + actual + arguments + "()");
        };
    String show =
        """
        if (s.isSeen(v)) return;
        s.add(v instanceof SortedMap<?, ?> map ? nameOf(map.comparator()) : v instanceof EnumMap);
        %s
        for (var each : %s.entrySet()) { %s %s }
        """
            .formatted(
                actual.equals("access")
                    ? "if (v.size() > 1) { var copy = (Map"
                        + arguments
                        + ") ((LinkedHashMap<?, ?>) v).clone(); copy.get(copy.keySet().iterator().next()); s.add(copy.keySet()); }"
                    : "",
                actual.equals("HashMap") ? "new TreeMap<>(v)" : "v",
                key.show("each.getKey()"),
                value.show("each.getValue()"));
    add(
        holding(
            value,
            "Map" + arguments,
            "Map<" + key.kotlin + ", @JvmSuppressWildcards " + value.kotlin + ">",
            isOdd),
        again()
            + "var all = %s; for (int left = d.below(4); left > 0; left--) all.put(%s, %s); return d.keep($N, all);"
                .formatted(empty, key.make(), value.make()),
        show);
  }

  private void wrapper() {
    Type part = part();
    if (part.isReifiable && random.nextBoolean()) {
      add(
          holding(part, part.java + "[]", "Array<" + part.kotlin + ">", false),
          again()
              + "var all = new %s[d.below(4)]; for (int i = 0; i < all.length; i++) all[i] = %s; return d.keep($N, all);"
                  .formatted(part.java, part.make()),
          "if (s.isSeen(v)) return; for (var each : v) " + part.show("each"));
    } else {
      add(
          holding(
              part,
              "Optional<" + part.java + ">",
              "java.util.Optional<" + part.kotlin + ">",
              false),
          "return d.below(3) == 0 ? Optional.empty() : Optional.of(" + part.make() + ");",
          "if (v.isPresent()) " + part.show("v.get()"));
    }
  }

  /**
   * Joins the pattern for each field, with its name for $f, its capitalised name for $F and its
   * type for $t.
   */
  private String each(List<Type> fields, String pattern, String separator) {
    return IntStream.range(0, fields.size())
        .mapToObj(
            i ->
                pattern
                    .replace("$f", "f" + i)
                    .replace("$F", "F" + i)
                    .replace("$t", isKotlin ? fields.get(i).kotlin + "?" : fields.get(i).java)
                    .replace("$n", "" + fields.get(i).number))
        .collect(Collectors.joining(separator));
  }

  private void object() {
    List<Type> fields = IntStream.range(0, 1 + random.nextInt(3)).mapToObj(_ -> part()).toList();
    String name = "C" + types.size();
    String style =
        oneOf(
            List.of("record", "record", "final", "final", "bean", "builder", "overriding", "odd"));
    String values = each(fields, "d.below(6) == 0 ? null : make$n(d)", ", ");
    boolean isValueRecord = !isKotlin && style.equals("record") && random.nextBoolean();
    (isKotlin ? kotlinClasses : javaClasses)
        .append(
            (isKotlin ? kotlinClass(style, fields) : javaClass(style, fields))
                .replace("$C", name)
                .replace("$nulls", each(fields, "null", ", ")));
    boolean isFar = isKotlin || !style.equals("record");
    constants.append(
        isFar
            ? "public static final $C FAR$C = $C.of($nulls); public static final Map<String, $C> TABLE$C = Map.of(\"a\", $C.of($nulls));\n"
                .replace("$C.of", isKotlin ? "$C.Companion.draw" : "Makers.draw$C")
                .replace("$C", name)
                .replace("$nulls", each(fields, "null", ", "))
            : "");
    List<String> known =
        new ArrayList<>(List.of(name + (isKotlin ? ".Companion.getOWN()" : ".OWN")));
    known.addAll(
        isFar
            ? List.of("Constants.FAR" + name, "Constants.TABLE" + name + ".get(\"a\")")
            : List.of());
    String make = again();
    String show = isValueRecord ? "" : "if (s.isSeen(v)) return; ";
    for (String constant : known) {
      make += "if (d.below(12) == 0) return " + constant + "; ";
      show += isValueRecord ? "" : "s.add(v == " + constant + "); ";
    }
    make +=
        "return d.keep($N, %s(%s));"
            .formatted(isKotlin ? name + ".Companion.draw" : "Makers.draw" + name, values);
    show +=
        each(
            fields,
            style.equals("record") && !isKotlin ? "show$n(v.$f(), s);" : "show$n(v.get$F(), s);",
            " ");
    show += style.matches("overriding|odd") ? " s.add(v.rest());" : "";
    boolean isOdd = style.equals("odd") || fields.stream().anyMatch(Type::isOdd);
    int depth = 1 + fields.stream().mapToInt(Type::depth).max().orElseThrow();
    add(new Type(types.size(), name, name, isOdd, false, true, depth), make, show);
  }

  private String javaClass(String style, List<Type> fields) {
    String parameters = each(fields, "$t $f", ", ");
    String names = each(fields, "$f", ", ");
    String finals = each(fields, "private final $t $f; public $t get$F() { return $f; }", " ");
    String assignments = each(fields, "this.$f = $f;", " ");
    String own = " public static final $C OWN = Makers.draw$C($nulls); }\n";
    String making = "return new $C(" + names + ");";
    String declaration =
        switch (style) {
          case "record" -> "record $C(" + parameters + ") {";
          case "final" ->
              "final class $C { %s public $C(%s) { %s }".formatted(finals, parameters, assignments);
          case "bean" -> {
            making =
                "$C made = new $C(); " + each(fields, "made.set$F($f);", " ") + " return made;";
            yield "class $C { "
                + each(
                    fields,
                    "private $t $f; public $t get$F() { return $f; } public void set$F($t $f) { this.$f = $f; }",
                    " ");
          }
          case "builder" -> {
            making = "return new $C.Builder()" + each(fields, ".$f($f)", "") + ".build();";
            yield "final class $C { %s private $C(%s) { %s } public static final class Builder { %s public $C build() { return new $C(%s); } }"
                .formatted(
                    finals,
                    parameters,
                    assignments,
                    each(
                        fields,
                        "private $t $f; public Builder $f($t $f) { this.$f = $f; return this; }",
                        " "),
                    names);
          }
          case "overriding" ->
              "class Base$C { private final long fee = 7; long rest() { return fee; } } final class $C extends Base$C { %s private final long fee = 9; public $C(%s) { %s }"
                  .formatted(finals, parameters, assignments);
          default -> {
            making =
                "$C made = new $C("
                    + names
                    + ", 3); if (f0 != null) made.note(\"set\"); return made;";
            yield ("final class $C { %s private final long count; private transient String note; public $C(%s, long count) { %s this.count = count * %d; }"
                    + " void note(String text) { note = text; } String lazy() { if (note == null) note = \"unset\"; return note; } String rest() { return count + lazy(); }")
                .formatted(finals, parameters, assignments, 1 + random.nextInt(2));
          }
        };
    makers.append(
        ("static $C draw$C(" + parameters + ") { " + making + " }\n")
            .replace("$C", "C" + types.size()));
    return declaration + own;
  }

  private String kotlinClass(String style, List<Type> fields) {
    String properties = each(fields, "val $f: $t", ", ");
    String making = "$C(" + each(fields, "$f", ", ") + ")";
    String declaration =
        switch (style) {
          case "record" ->
              "data class $C("
                  + properties
                  + ") { override fun hashCode() = 1; override fun toString() = \"\"\n";
          case "final" -> "class $C(" + properties + ") {";
          case "builder" -> "class $C(" + each(fields, "var $f: $t = null", ", ") + ") {";
          case "bean" -> {
            making = "$C().also { " + each(fields, "it.$f = $f", "; ") + " }";
            yield "class $C { " + each(fields, "var $f: $t = null", "; ") + "\n";
          }
          case "overriding" ->
              "open class Base$C(open val f0: %s) { open val kind = \"base\" }\nclass $C(override %s) : Base$C(f0) { override val kind = \"own\"; fun rest() = super.kind + kind\n"
                  .formatted(fields.getFirst().kotlin + "?", properties);
          default -> {
            making = making.replace(")", ", 3)");
            yield "class $C("
                + properties
                + ", count: Long) { val count = count * 2; fun rest() = count\n";
          }
        };
    return "%s companion object { fun draw(%s): $C = %s; val OWN = draw($nulls) } }\n"
        .formatted(declaration, each(fields, "$f: $t", ", "), making);
  }

  String kotlinSource() {
    return "package drawn\n" + kotlinClasses;
  }

  private static final String HEAD =
      "package drawn; import baton.*; import java.math.*; import java.time.*; import java.util.*;\n";

  String javaSource() {
    return HEAD
        + "public class App {\n"
        + methods
        + """
        static String nameOf(Object order) {
          return order == null ? "natural" : order == BY_LENGTH ? "length" : order == BY_LAMBDA ? "lambda" : order == ByEnum.ONLY ? "enum" : order == String.CASE_INSENSITIVE_ORDER ? "case"
              : order.equals(Comparator.reverseOrder()) ? "reverse" : "other";
        }
        }
        """
        + javaClasses
        + ("class Makers {\n" + makers + "}\nclass Constants {\n" + constants + "}\n");
  }

  /** For each type, a method that makes three calls, and pairs each outcome with plain Java's. */
  String clientSource() {
    String each =
        """
        public static void argument$N(BatonClient client, long seed, String[] out) {
          var pair = App.pair$N(seed);
          var same = App.pair$N(seed);
          out[0] = App.shown$N(same.first(), same.second());
          out[1] = client.call(Call.of(App::shown$N, pair.first(), pair.second()));
        }
        public static void result$N(BatonClient client, long seed, String[] out) {
          out[0] = App.textOf$N(App.made$N(seed), null, true);
          out[1] = App.textOf$N(client.call(Call.of(App::made$N, seed)), null, true);
        }
        public static void stored$N(BatonClient client, long seed, String[] out) {
          var value = App.made$N(seed);
          out[0] = App.textOf$N(value, value, true);
          var box = client.call(Call.of(App::store$N, "$N-" + seed, App.made$N(seed)));
          var fetch = Call.of(App::fetch$N, box);
          out[2] = client.replyTo(fetch).json().path("details").toString();
          var twice = client.call(fetch);
          out[1] = App.textOf$N(twice.first(), twice.second(), true);
        }
        """;
    return HEAD
        + "import baton.client.*; public class Caller {\n"
        + types.stream()
            .map(type -> each.replace("$N", "" + type.number))
            .collect(Collectors.joining())
        + "}";
  }
}
