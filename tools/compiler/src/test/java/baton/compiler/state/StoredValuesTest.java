package baton.compiler.state;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.review.Compatibility;
import baton.review.upgrade.StoredCode;
import baton.steps.program.Program;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a deploy every stored value is what it was, wherever it lies, or the deploy is refused. */
@Tag("campaign")
class StoredValuesTest {
  private static final String SHOP =
      """
      import java.util.function.*;
      public class Main {
        @Workflow public static void open() { new Item("a", 5, 30); }
        @Workflow public static String show() { return Entity.get(Item.class, "a").show(); }
        %s
        abstract static class Holder<T> extends Entity { T held; Holder(String key) { super(key); } }
        static class Item extends Holder<%s> {
          Item(String key, long percent, long fee) { super(key); held = %s; }
          String show() { return "" + (%s); }
          %s
        }
      }
      """;

  /** Guava's {@code ImmutableSet} is made like this. */
  private static final String SLOTS =
      """
      static class Slots<E, T> extends AbstractSet<E> {
        final Object[] table = new Object[8]; final T tag;
        Slots(E only, T tag) { table[only.hashCode() & 7] = only; this.tag = tag; }
        public boolean contains(Object o) { return o.equals(table[o.hashCode() & 7]); }
        public Iterator<E> iterator() { return Collections.emptyIterator(); }
        public int size() { return 1; }
      }
      """;

  /** The item holds the value in a field that it inherits, and whose type is a variable. */
  private static String holding(String declarations, String type, String value, String shown) {
    return SHOP.formatted(declarations, type, value, shown, "");
  }

  private static String withFields(String declarations, String fields, String shown) {
    return SHOP.formatted(declarations, "String", "null", shown, fields);
  }

  private static final Pattern ENUM = Pattern.compile("enum \\w+ \\{[^;}]*[;}]");

  private static Deploys opened(String source) {
    Deploys deploys = new Deploys(source);
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    return deploys;
  }

  /**
   * An enum whose constants are edited gets its migration, since these tests are about the rest.
   */
  static String edited(String source, String edits) {
    return ENUM.matcher(replaced(source, edits))
        .replaceAll(declared -> (source.contains(declared.group()) ? "" : "@Migration(2) ") + "$0");
  }

  private static String replaced(String source, String edits) {
    for (String edit : edits.split(" && ")) {
      String[] sides = edit.split(" => ", -1);
      assertThat(source).contains(sides[0]);
      source = source.replace(sides[0], sides[1]);
    }
    return source;
  }

  static void assertAccepted(Deploys deploys, String source, String... dropped) {
    String before = deploys.read("show", "[]");
    assertThat(before).doesNotContain("type:");
    assertThat(deploys.deploy(source, dropped)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo(before);
  }

  private static void assertRefused(List<String> obstacles, String... reasons) {
    assertThat(String.join("\n", obstacles)).contains(reasons);
  }

  @ParameterizedTest(name = "{4}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          enum S { DRAFT, LIVE } | S | S.DRAFT | held | DRAFT => NEW | S.DRAFT is gone
          enum S { DRAFT, LIVE } interface E {} record C<T>(T to) implements E {} | E | new C<>(S.DRAFT) | held | DRAFT => NEW | S.DRAFT is gone
          enum S { DRAFT, LIVE } | Set<String> | new HashMap<>(Map.of("a", S.DRAFT)).keySet() | held | DRAFT => NEW | S.DRAFT is gone
          static final Set<String> ROLES = Set.of("a"); | Map<String, Object> | new HashMap<>(Map.of("r", ROLES)) | held | ROLES => USUAL | ROLES is gone
          interface S {} record Dot() implements S {} | Object | new S[] {new Dot()} | held != null | Dot() implements S => Dot() && {new Dot()} => {} | stored in an array
          interface Shape {} | Object | new Shape[1] | held != null | Shape => Figure | Shape is gone
          `` | Integer | 7 | held | Holder<Integer> => Holder<Long> && = 7 => = 7L | was Integer and is now Long
          static class L extends ArrayList<Integer> {} | L | new L() | held | <Integer> => <Long> | was a ArrayList<Integer>
          record P<A, B>(A x, B y) {} | P<String, Long> | new P<>(null, null) | held | A x, B y => B x, A y | was A and is now B
          static class H implements Supplier<Integer> { public Integer get() { return null; } } static Supplier<Integer> h() { return new H(); } | Supplier<Integer> | h() | held.get() | implements Supplier<Integer> { public Integer => implements Supplier<Long> { public Long && return new H() => new H(); return null | no longer fits
          static final Map<String, Long> PRICES = Map.of("a", 1000L); | Map<String, Long> | Map.copyOf(PRICES) | held | 1000 => 1200 | PRICES has changed
          static class M { final long c; M(long c) { this.c = c; } } static final M FEE = new M(1000); | M | FEE | held.c | 1000 => 1200 | FEE has changed
          static final long[] FEES = {1000}; | Object | FEES | ((long[]) held)[0] | 1000 => 1200 | FEES has changed
          static final LongUnaryOperator FEE = c -> c + 1000; | LongUnaryOperator | FEE | held.applyAsLong(1) | 1000 => 1200 | FEE has changed
          static final Set<String> R = new TreeSet<>(Comparator.reverseOrder()); | Object | R | held | reverseOrder => naturalOrder | R has changed
          record B(long a, long b) {} static final List<Comparator<B>> RULES = List.of(Comparator.comparing(B::a), Comparator.comparing(B::b)); | Comparator<B> | RULES.get(0) | held.compare(new B(1, 2), new B(2, 1)) | (B::a), Comparator.comparing(B::b) => (B::b), Comparator.comparing(B::a) | parts of the constant shop.Main.RULES
          `` | LongUnaryOperator | c -> c * percent / 100 + fee | held.applyAsLong(1000) | c * percent / 100 + fee => fee + c * percent / 100 | A lambda in Main$Item.new is stored
          record A() {} record B() {} | Supplier<Object> | fee > 0 ? A::new : B::new | held.get() | > 0 ? A::new : B::new => <= 0 ? B::new : A::new | A lambda in Main$Item.new is stored
          `` | Object | new Object() { public String toString() { return "x"; } } | held | "x" => "y" | anonymous class Main$Item$1 is stored
          static Object a() { record R() { public String toString() { return "a"; } } return new R(); } /**/ | Object | a() | held | static Object a() => static Object b() { record R() {} return new R(); } static Object a() | Main$1R is stored
          enum T { BASIC, GOLD } | Set<T> | EnumSet.allOf(T.class) | held | BASIC, => @Renamed("BASIC") | would become one
          enum T { GOLD(1000); final long c; T(long n) { c = n; } } | T | T.GOLD | held.c | 1000 => 1200 | fields of shop.Main$T.GOLD have changed
          enum T { GOLD(1000); final long c1; T(long n) { c1 = n; } } | T | T.GOLD | held.c1 | 1000 => 1200 && c1 => c2 | fields of shop.Main$T.GOLD have changed
          enum T { GOLD(1000); final long c; T(long n) { c = n; } } static final List<T> ALL = new ArrayList<>(List.of(T.GOLD)); | List<T> | ALL | held.get(0).c | 1000 => 1200 | ALL has changed
          static final java.time.temporal.TemporalAdjuster DUE = java.time.temporal.TemporalAdjusters.dayOfWeekInMonth(2, java.time.DayOfWeek.MONDAY); | java.time.temporal.TemporalAdjuster | DUE | java.time.LocalDate.EPOCH.with(held) | (2, => (3, | DUE has changed
          static final Object PAGES = java.util.stream.Gatherers.windowFixed(2); | Object | PAGES | held != null | (2) => (3) | PAGES has changed
          `` | ToLongFunction<java.time.Month> | m -> switch (m) { case MAY -> 1; default -> 2; } | held.applyAsLong(java.time.Month.MAY) | case MAY => case JUNE | A lambda in Main$Item.new is stored
          enum T { A, B } | ToLongFunction<T> | t -> switch (t) { case A -> 1; default -> 2; } | held.applyAsLong(T.A) | A, B => B, A && case A => case B | A lambda in Main$Item.new is stored
          static class E extends RuntimeException { E(String m) { super(m); } } static final E SORRY = new E("aa"); | E | SORRY | held.getMessage() | "aa" => "bb" | SORRY has changed
          static final Exception SORRY = new Exception("x", new Exception("aa")); | Exception | SORRY | held.getCause().getMessage() | "aa" => "bb" | SORRY has changed
          static final StringBuilder NOTE = new StringBuilder("aa"); | CharSequence | NOTE | held | "aa" => "bb" | NOTE has changed
          static class O { long z = 3; class I { long f() { return 3; } } } | O.I | new O().new I() | held.f() | return 3 => return z | an enclosing object
          /* As Kotlin compiles it. */ static long f$lambda$0(long c) { return c + 7; } | LongUnaryOperator | Main::f$lambda$0 | held.applyAsLong(1) | + 7 => + 8 | A lambda in Main$Item.new is stored
          /* Kotlin's object. */ static final class Gold { static final Gold INSTANCE = new Gold(); private static final Long price = 1000L; long getPrice() { return price; } } | Gold | Gold.INSTANCE | held.getPrice() | 1000 => 1200 | INSTANCE has changed
          enum T { GOLD } | T | T.GOLD | held | { GOLD => { @Renamed("GOLD") BRONZE, GOLD | B015
          record L(long c) {} | L | new L(fee) | held | record L => @Renamed("shop.Main$L") record Old(long c) {} record L | B015
          record L(long c) {} | L | new L(fee) | held | (long c) => (@Renamed("c") long net, long c) && L(fee) => L(fee, 0) | B015
          interface R { long of(); } record Half() implements R { public long of() { return 2; } } static LongSupplier wrap(R r) { return () -> r.of(); } | LongSupplier | wrap(new Half()) | held.getAsLong() | new Half() => () -> 1 | never makes one
          interface S {} abstract static class B implements S {} static Object b() { return new B() {}; } | List<S> | List.of((S) b()) | held.size() | B implements S => B | no longer fits
          interface S {} interface R extends S { long of(); } static Object r() { return (R) () -> 3; } | S | (S) r() | held != null | R extends S => R | no longer fits
          interface S {} static class M implements S {} static final M ONE = new M(); | Object | new S[] {ONE} | held != null | M implements S => M && {ONE} => {} | stored in an array
          static class S {} static final S OPEN = new S(), SHUT = new S(), DEFAULT = OPEN; | S | OPEN | held == OPEN | DEFAULT = OPEN => DEFAULT = SHUT | were one object
          static final Object CODE = Base64.getEncoder(); | Object | CODE | held != null | getEncoder => getUrlEncoder | CODE has changed
          static class O<T> { class I { T v; } } | O<Integer>.I | new O<Integer>().new I() | held.v | O<Integer> => O<Long> | and is now
          static class B<T extends Object> { T v; } | B<?> | new B<>() | held.v | extends Object => extends Object & Runnable | was T and is now T
          """)
  void aChangeToAStoredValueIsRefusedAndAnotherIsNot(
      String declarations, String type, String value, String shown, String edits, String reason) {
    String source = holding(declarations, type, value, shown);
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, edits)), reason);
    assertAccepted(
        deploys,
        edited(source, "class Main { => class Main { @Workflow public static void added() {}"));
  }

  @ParameterizedTest(name = "{4}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          record Line(long c) {} static class Ls extends ArrayList<Line> {} | Ls | new Ls(); held.add(new Line(fee)) | held.get(0).c() | record Line => @Renamed("shop.Main$Line") record Line && Line> => Row> && Line( => Row(
          interface R { long of(); } record Half() implements R { public long of() { return 2; } } | R | new Half() | held.of() | new Half() => null
          static long rate() { return 2; } | LongUnaryOperator | c -> c * rate() + fee | held.applyAsLong(1) | return 2; => long two = 2; return two;
          enum T { A, B } | ToLongFunction<T> | t -> switch (t) { case A -> 1; default -> 2; } | held.applyAsLong(T.A) | A, B => C, A, B
          /**/ | ToLongFunction<java.time.Month> | m -> switch (m) { case MAY -> 1; default -> 2; } | held.applyAsLong(java.time.Month.MAY) | Item(String key, long => int f(java.time.Month m) { return switch (m) { case JULY -> 1; default -> 0; }; } Item(String key, long
          static long rate() { return 2; } | LongUnaryOperator | c -> c * rate() + fee | held.applyAsLong(1) | rate() => factor()
          `` | LongUnaryOperator | c -> c + fee | held.applyAsLong(1) | c + fee; => c + fee; List.of(1).forEach(n -> {});
          record B(long a) {} | ToLongFunction<B> | B::a | held.applyAsLong(new B(4)) | long a => @Renamed("a") long z && B::a => B::z
          enum T { BASIC, GOLD } | Set<T> | new TreeSet<>(List.of(T.values())) | held.contains(T.values()[0]) | BASIC => @Renamed("BASIC") USUAL
          static final LongUnaryOperator FEE = c -> c + 1; | LongUnaryOperator | FEE | held.applyAsLong(1) | static final LongU => static final Runnable FIRST = () -> {}; static final LongU
          static class M { final int c; M(int c) { this.c = c; } } static final M FEE = new M(9); | M | FEE | held.c | final int c; => final long c; String note = "n";
          enum P { A(List.of("x")); final Set<String> s; P(List<String> l) { s = new HashSet<>(l); } } | Set<String> | P.A.s | held | final Set<String> s => @Renamed("s") final Set<String> t && { s = => { t = && A.s => A.t
          static class Ls extends ArrayList<String> { public Object[] toArray() { return super.toArray(); } } static final Ls NONE = new Ls(); | Object | NONE | held | NONE; => NONE; fee++;
          static final Map<Integer, long[]> BIG = new HashMap<>(); static { for (int i = 0; i < 5000; i++) BIG.put(i, null); } | Map<Integer, long[]> | BIG | held.size() | = BIG; => = BIG; fee++;
          static class S {} static final S BASIC = new S(), GOLD = new S(), USUAL = BASIC; | S | USUAL | held == BASIC | USUAL = BASIC => USUAL = GOLD
          """)
  void aHarmlessChangeIsAccepted(
      String declarations, String type, String value, String shown, String edits) {
    String source = holding(declarations, type, value, shown);
    assertAccepted(opened(source), edited(source, edits));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "enum By implements Comparator<Long> { ONE; %s } record K(long n) implements Comparable<K> { public int compareTo(K k) { return By.ONE.reversed().compare(n, k.n); } }",
        "static class By implements Comparator<Long> { %s } record K(long n, Comparator<Long> by) implements Comparable<K> { K(long n) { this(n, new By()); } public int compareTo(K k) { return by.compare(n, k.n); } }"
      })
  void aComparatorThatAKeyUsesButDoesNotMakeKeepsItsOrder(String declarations) {
    String source =
        holding(
            declarations.formatted("public int compare(Long a, Long b) { return a.compareTo(b); }"),
            "Set<K>",
            "new TreeSet<>(); held.add(new K(1)); held.add(new K(2))",
            "held.size()");

    assertRefused(
        opened(source).deploy(edited(source, "a.compareTo(b) => b.compareTo(a)")),
        "how it compares");
  }

  @Test
  void aKeyKeepsItsHashCodeInAHashTableThatIsStoredAsItLies() {
    String source =
        holding(
            SLOTS
                + "enum S { DRAFT } record Id(long n) {} record K(Id id, S s) {} record V(long v) {}",
            "Slots<K, V>",
            "new Slots<>(new K(new Id(1), S.DRAFT), new V(1))",
            "held.contains(new K(new Id(1), S.DRAFT))");
    Deploys deploys = opened(source);

    assertRefused(
        deploys.deploy(
            edited(
                source,
                "Id(long n) => Id(long n, long m) && Id(1) => Id(1, 0) && { DRAFT => { @Renamed(\"DRAFT\") NEW && S.DRAFT => S.NEW")),
        "Id has changed its hash code",
        "S has changed its hash code");
    assertAccepted(
        deploys,
        edited(
            source,
            "V(long v) {} => V(long v, long w) { @Migration(2) V(long v) { this(v, 0); } }"));
  }

  @Test
  void soItDoesInAGenericHolderAndIfItHashesAnOrdinal() {
    String source =
        holding(
            SLOTS
                + """
                enum S { DRAFT } record V(long v) {} record Box<A, T>(A label, Set<T> keys, Box<A, T> next) {}
                record K(S s) { public int hashCode() { return s.ordinal() + 1; } }
                """,
            "Box<V, K>",
            "new Box<>(new V(1), new Slots<>(new K(S.DRAFT), 0), null)",
            "held.keys().contains(new K(S.DRAFT))");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, "+ 1; => + 2;")), "K has changed its hash code");
    assertRefused(
        deploys.deploy(edited(source, "{ DRAFT => { NEW, DRAFT")), "K has changed its hash code");
    assertAccepted(
        deploys,
        edited(
            source,
            "V(long v) {} => V(long v, long w) { @Migration(2) V(long v) { this(v, 0); } } && DRAFT } => DRAFT, OLD }"));
  }

  @Test
  void aKeyKeepsItsHashCodeInAFieldWhoseTypeDoesNotNameIt() {
    String source =
        holding(
            SLOTS + "record K(int n) { public int hashCode() { return n + 1; } }",
            "Object",
            "new Slots<>(new K(1), 0)",
            "((Set<?>) held).contains(new K(1))");

    assertRefused(
        opened(source).deploy(edited(source, "n + 1 => n + 2")), "K has changed its hash code");
  }

  @Test
  void aKeyKeepsItsHashCodeInATableThatIsNoCollection() {
    String source =
        holding(
            "record K(int n) { public int hashCode() { return n + 1; } }",
            "K[]",
            "new K[8]; held[new K(1).hashCode()] = new K(1)",
            "held[new K(1).hashCode()]");

    assertRefused(
        opened(source).deploy(edited(source, "n + 1 => n + 2")), "K has changed its hash code");
  }

  @Test
  void aKeyKeepsItsHashCodeInAGenericTableThatIsNoCollection() {
    String source =
        holding(
            """
            record K(int n) { public int hashCode() { return n + 1; } }
            static class Seen<E> { Object[] slots = new Object[8]; void add(E e) { slots[Objects.hashCode(e)] = e; } }
            """,
            "Seen<K>",
            "new Seen<>(); held.add(new K(1))",
            "1");

    assertRefused(
        opened(source).deploy(edited(source, "n + 1 => n + 2")), "K has changed its hash code");
  }

  @Test
  void aKeyKeepsItsHashCodeBehindAnInterfaceAndAsTheValueOfABiMap() {
    String source =
        withFields(
            SLOTS
                + """
                record A(int a) {} record B(int b) {} record C(int c) {}
                static class OneBiMap<K, V> extends AbstractMap<K, V> {
                  final Object[] byValue = new Object[8];
                  OneBiMap(V value) { byValue[value.hashCode() & 7] = value; }
                  public Set<Map.Entry<K, V>> entrySet() { return Set.of(); }
                }
                static class Box<T> { transient Set<T> keys; Box(T key) { keys = new Slots<>(key, 0); } }
                record Two<S, T>(Box<S> first, Box<T> second) {}
                interface Index<T> {} record Indexed<T>(Set<T> keys) implements Index<T> {}
                """,
            """
            Map<String, A> map = new OneBiMap<>(new A(1));
            Two<String, B> two = new Two<>(new Box<>(""), new Box<>(new B(1)));
            Index<C> index = new Indexed<>(new Slots<>(new C(1), 0));
            """,
            "1");

    assertRefused(
        opened(source)
            .deploy(
                source.replaceAll(
                    "(int [abc]\\)) \\{", "$1 { public int hashCode() { return 7; }")),
        "A has changed its hash code",
        "B has changed its hash code",
        "C has changed its hash code");
  }

  /** A review that followed every path through these classes would never end. */
  @Test
  @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void genericClassesThatHoldEachOtherAreReviewed() {
    List<String> types = IntStream.range(0, 14).mapToObj(i -> "G" + i + "<T>").toList();
    String fields =
        types.stream().map(type -> type + " f" + types.indexOf(type) + ";").collect(joining());
    String classes =
        types.stream().map(type -> "static class " + type + "{" + fields + "}").collect(joining());
    String source = holding(classes, "G0<String>", "new G0<>()", "1 + 1");

    assertThat(opened(source).deploy(edited(source, "1 + 1 => 3"))).isEmpty();
  }

  @Test
  void anArrayIsNoTableForTheHashCodeOfAStringOrANumber() {
    String source =
        holding(
            "record Line(int n) {}",
            "Line[]",
            "new Line[] {new Line(1)}",
            "switch (key()) { case \"a\" -> held[0].n(); default -> Long.hashCode(2); }");
    Deploys deploys = opened(source);

    assertThat(
            deploys.deploy(
                edited(
                    source,
                    "int n) {} => int n, int m) { @Migration(2) Line(int n) { this(n, 0); } }")))
        .isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("1");
  }

  @Test
  void aLibrarysSetKeepsItsHashCodeThoughMoreOfTheLibraryIsUsed() {
    String library =
        """
        package lib;
        public abstract class Few extends java.util.AbstractSet<Object> {
          final Object[] table = new Object[8];
          abstract int sum();
          public int hashCode() { return sum(); }
          public int size() { return 0; }
          public java.util.Iterator<Object> iterator() { return java.util.Collections.emptyIterator(); }
          public static class One extends Few { int sum() { return 1; } }
        }
        """;
    String source =
        "package shop; import baton.*; " + holding("", "Object", "new lib.Few.One()", "1 + 1");
    Deploys deploys = new Deploys(Compiler.compile(ApplicationReader.fromSources(source, library)));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    // A jar has only those classes of a library that its application uses.
    Application next =
        ApplicationReader.fromSources(
            edited(source, "1 + 1 => new lib.Two().hashCode()"),
            library,
            "package lib; public class Two extends Few { int sum() { return 2; } }");

    assertThat(deploys.deploy(() -> Compiler.compile(next))).isEmpty();
  }

  /** Kotlin's {@code compareBy} and Guava's {@code ComparisonChain} are made like this. */
  @Test
  void aNewComparableClassChangesNoStoredOrder() {
    String source =
        holding(
            """
            record K(long n) implements Comparable<K> { public int compareTo(K k) { return (int) (n - k.n); } }
            static <T extends Comparable<T>> int compare(T a, T b) { return a.compareTo(b); }
            """,
            "Set<K>",
            "new TreeSet<>(Main::compare); held.add(new K(1)); held.add(new K(2))",
            "held");
    String added =
        """
        record N(int n) implements Comparable<N> { public int compareTo(N o) { return n - o.n; } }
        @Workflow public static int sign() { return new N(1).compareTo(new N(2)); }
        record K""";
    Deploys deploys = opened(source);

    assertAccepted(deploys, source.replace("record K", added));
    assertRefused(deploys.deploy(edited(source, "n - k.n => k.n - n")), "how it compares");
  }

  @Test
  void everyHarmlessEditIsAcceptedWhileASubclassOfACollectionIsStored() {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Order("a"); }
          @Workflow public static String show() { return Entity.get(Order.class, "a").show(); }
        }
        enum Size { SMALL }
        record Line(String name, Size size) {}
        class Lines extends ArrayList<Line> { int limit = 3; int room() { return limit - size(); } }
        record Charge(Order of) implements Effect<String> {
          public void onAnswer(String answer) { of.state = answer; }
        }
        class Order extends Entity implements Sender {
          Lines lines = new Lines();
          String state = "waiting";
          Order(String key) { super(key); lines.add(new Line("tea", Size.SMALL)); send(new Charge(this)); }
          String show() { return state + " " + lines.get(0).name() + " " + lines.get(0).size() + " " + lines.room(); }
        }
        """;
    Deploys deploys = opened(source);
    for (String edit :
        List.of(
            "Main { => Main { @Workflow public static void ping() {} && enum => record Note() {} enum",
            "String state => Note note = new Note(); String state && SMALL } => SMALL, LARGE }",
            "Lines => Basket && class Basket => @Renamed(\"shop.Lines\") class Basket",
            "int limit => @Renamed(\"limit\") int most && limit - size() => Math.max(0, most - size())",
            "send(new Charge(this)); => ")) {
      source = edited(source, edit);
      assertAccepted(deploys, source);
    }

    deploys.answerEffects("Order", "a", "\"paid\"");
    assertThat(deploys.read("show", "[]")).isEqualTo("paid tea SMALL 2");
  }

  @Test
  void aNumberThatWasWidenedIsNotBoxedAsWhatItWas() {
    String first = withFields("", "char grade = 65;", "grade + 0");
    String second = edited(first, "char grade => int grade");
    Deploys deploys = opened(first);
    assertAccepted(deploys, second);

    assertRefused(
        deploys.deploy(edited(second, "int grade => Object grade && grade + 0 => grade")),
        "narrower type");
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          LongUnaryOperator | c -> c + n                                     | held.applyAsLong(1)
          LongUnaryOperator | c -> c + n + rate                              | held.applyAsLong(1)
          LongUnaryOperator | this::twice                                    | held.applyAsLong(1)
          LongUnaryOperator | FEE                                            | held.applyAsLong(1)
          Object            | new Object() { public String toString() { LongSupplier s = () -> n + rate; return "" + s.getAsLong(); } } | held
          Set<Long>         | { Set<Long> s = new TreeSet<>((a, b) -> b.compareTo(a)); s.add(1L); s.add(n); return s; } | held
          """)
  void theHostOfAStoredLambdaMayBeRenamed(String type, String value, String shown) {
    String host =
        "static class Rules { static final LongUnaryOperator FEE = c -> c + 1; long rate = 7; long twice(long c) { return 2 * c; } %s make(long n) %s }"
            .formatted(type, value.startsWith("{") ? value : "{ return " + value + "; }");
    String source = holding(host, type, "new Rules().make(fee)", shown);
    String renamed =
        edited(
            source,
            "Rules => Terms && static class Terms => @Renamed(\"shop.Main$Rules\") static class Terms");
    Deploys deploys = opened(source);
    assertRefused(deploys.deploy(edited(source, "Rules => Terms")), "is gone");

    assertAccepted(deploys, renamed);
    assertAccepted(deploys, renamed + "class Added {}");
  }

  @Test
  void aRenameOfItsHostHidesNoEditToAStoredLambda() {
    String host = "static class Rules { static LongSupplier make() { return () -> 7; } }";
    String source = holding(host, "LongSupplier", "Rules.make()", "held.getAsLong()");
    String edits =
        "Rules => Terms && static class Terms => @Renamed(\"shop.Main$Rules\") static class Terms && 7 => 8";

    assertRefused(opened(source).deploy(edited(source, edits)), "Leave it as it was");
  }

  @Test
  void aSignatureThatNamesAMethodWhichWasLeftOutBlocksNoDeploy() {
    String unused =
        "private static <E> Object make() { class Local implements Supplier<E> { E e; public E get() { return e; } } return new Local(); }";
    Program program = OneWorker.compile(holding(unused, "Object", "null", "held"));
    BitSet everything = new BitSet();
    everything.set(0, 1_000);

    assertThat(Compatibility.check(program, program, everything)).isEmpty();
  }

  @Test
  void aFieldKeepsItsValueWhenAnotherOfItsNameComesOrGoes() {
    String alone = withFields("", "private long total = 500;", "total");
    String hiding = edited(alone, "T held; => T held; private long total;");

    assertRefused(opened(alone).deploy(hiding), "which fields hide which");
    assertRefused(opened(hiding).deploy(alone, "Main.Item.Item.total"), "which fields hide which");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          enum T { GOLD }  | T.values()[0] | @Migration(2) enum T { @Renamed("GOLD") SILVER } | enum T { SILVER, GOLD }
          record T() {}    | new T()       | @Renamed("shop.Main$T") record U() {} | record U() {} record T() {}
          """)
  void anOldNameGoesToNothingElse(String first, String value, String second, String third) {
    Deploys deploys = opened(holding(first, "Object", value, "held != null"));
    assertAccepted(deploys, holding(second, "Object", "null", "held != null"));

    assertRefused(
        deploys.deploy(holding(third, "Object", "null", "held != null")), "may still be stored as");
  }

  @Test
  void whatWasEditedBeforeItWasStoredBlocksNoLaterDeploy() {
    String first = holding("", "Integer", "7", "held");
    String second = holding("", "Long", "7L", "held");
    Deploys deploys = new Deploys(first);
    assertThat(deploys.deploy(second)).isEmpty();
    deploys.write("open", "[]");

    assertAccepted(deploys, second + "class Added {}");
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          record Note(int n) {} | Set<Note> old = Set.of(new Note(1), new Note(2)); | ``
          record Note(int n) {} | Note old = new Note(1); | record Note(int n) {}
          enum C { FAX, MAIL } | Map<C, C> old = new EnumMap<>(Map.of(C.FAX, C.FAX)); | @Migration(2) enum C { MAIL }
          interface S {} record Dot() implements S {} | S[] old = {new Dot()}; | interface S {}
          `` | Set<Long> old = new TreeSet<>((a, b) -> b.compareTo(a)); { old.add(1L); } | ``
          """)
  void whatOnlyADroppedFieldHeldMayGoThenOrLater(String before, String field, String after) {
    for (List<String> versions : List.of(List.of(after), List.of(before, after))) {
      Deploys deploys = opened(withFields(before, "long cents = 500; " + field, "cents"));
      for (String declarations : versions) {
        assertAccepted(
            deploys, withFields(declarations, "long cents = 500;", "cents"), "Main.Item.old");
      }
      assertThat(deploys.write("show", "[]")).isEqualTo("500");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record A(int n) {}                | new A(1)     | record A(String n) {}       | was int and is now String
          enum C { X, Y } record A(C c) {}  | new A(C.X)   | enum C { Y } record A(C c) {} | C.X is gone
          """)
  void aDroppedValueMustStayReadable(String before, String value, String after, String reason) {
    Deploys deploys = opened(withFields(before, "A old = " + value + ";", "1"));
    assertRefused(deploys.deploy(withFields(after, "", "1"), "Main.Item.old"), reason);

    assertAccepted(deploys, withFields(before, "", "1"), "Main.Item.old");
    assertRefused(deploys.deploy(withFields(after, "", "1")), reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Set<Long> live = new HashMap<>(Map.of(1L, new G())).keySet(); | Set<Long> live;
          Collection<Long> live = new HashMap<>(Map.of(new G(), 1L)).values(); | Collection<Long> live;
          Comparator<Long> live = Comparator.comparing(new G()); | Comparator<Long> live;
          """)
  void aClassMustStayIfARemainingFieldMayHideIt(String field, String emptyField) {
    String type =
        "record G() implements Function<Long, Long> { public Long apply(Long n) { return n; } }";
    String old = "G old = new G();";
    Deploys deploys = opened(withFields(type, old + field, "1"));
    assertRefused(deploys.deploy(withFields("", emptyField, "1"), "Main.Item.old"), "G is gone");

    assertRefused(
        deploys.deploy(withFields(type, emptyField, "1"), "Main.Item.old"), "never makes");

    String maker = "@Workflow public static String make() { return new G().toString(); }";
    assertAccepted(deploys, withFields(type + maker, emptyField, "1"), "Main.Item.old");
    assertRefused(deploys.deploy(withFields("", emptyField, "1")), "G is gone");
  }

  @Test
  void anEntityThatCouldNotBeStoredAgainFailsItsOwnRequests() {
    String live = "int n; List<String> live = (List<String>) (Object) List.of(new N());";
    Deploys deploys = opened(withFields("record N() {}", "N old = new N();" + live, "++n"));

    deploys.force(withFields("", "int n; List<String> live;", "++n"), "Main.Item.old");

    assertThat(deploys.write("show", "[]")).contains("the stored state of", "cannot be read");
  }

  /** The log may keep an entity's form from before the deploy's search, and a purge reads it. */
  @Test
  void aPurgeGetsPastAFormThatHoldsALostClass() {
    String live = "List<String> live = (List<String>) (Object) List.of(new N());";
    Deploys deploys = opened(withFields("record N() {}", "N old = new N();" + live, "1"));

    deploys.force(withFields("", "List<String> live;", "1"), "Main.Item.old");

    assertThat(deploys.holdsDroppedValues("Item", "a")).isTrue();
  }

  @Test
  void aViewThatIsOnlyReadKeepsNoDroppedClass() {
    String live =
        "Set<Long> live = new HashSet<>(Map.of(1L, 2L).keySet()); { for (long n : Map.of(1L, 2L).values()) live.add(n); }";
    Deploys deploys = opened(withFields("record N() {}", "N old = new N();" + live, "live"));

    assertAccepted(deploys, withFields("", live, "live"), "Main.Item.old");
  }

  @ParameterizedTest(name = "{0}: {1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          record N() {} | N old = new N(); | List.of(new N()) | `` | N is gone
          record N() {} | N old = new N(); | List.of(new N()) | record N() {} | N is gone, changed or no longer made
          static class N { int n; } | List<N> a = new ArrayList<>(List.of(new N())); | a | `` | N is gone
          static class N extends RuntimeException {} | N old = new N(); | List.of(new N()) | `` | N is gone
          enum C { FAX, MAIL } | C old = C.FAX; | List.of(C.FAX) | @Migration(2) enum C { MAIL } | C.FAX is gone
          """)
  void anUncheckedCastHidesNoDroppedValue(
      String before, String old, String hidden, String after, String reason) {
    String fields = old + "List<String> live = (List<String>) (Object) " + hidden + ";";
    Deploys deploys = opened(withFields(before, fields, "live"));

    assertRefused(
        deploys.deploy(
            withFields(after, "List<String> live;", "live"), "Main.Item.old", "Main.Item.a"),
        reason);
  }

  @Test
  void aGatherersNumberIsSeenInCodeThatDidNotNoteIt() {
    String source =
        holding(
            "static final Object PAGES = java.util.stream.Gatherers.windowFixed(2);",
            "Object",
            "PAGES",
            "held != null");
    Deploys deploys = opened(source);
    deploys.forgetCapturedNumbers();

    assertRefused(deploys.deploy(edited(source, "(2) => (3)")), "PAGES has changed");
    assertAccepted(deploys, source);
  }

  @Test
  void aPendingEffectsBodyShowsItsDroppedComponent() {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Order("a"); }
        }
        record Mail(String to, String note) implements Effect<String> { public void onAnswer(String answer) {} }
        class Order extends Entity implements Sender {
          String note = "n";
          Order(String key) { super(key); send(new Mail("a@x", "hi")); }
        }
        """;
    Deploys deploys = opened(source);
    source = edited(source, "String note = \"n\"; => ");
    assertThat(deploys.deploy(source, "Order.note")).isEmpty();
    assertThat(deploys.sendsDroppedValues("Order", "a")).isFalse();

    assertThat(deploys.deploy(edited(source, "String to, =>  && \"a@x\", => "), "Mail.to"))
        .isEmpty();
    assertThat(deploys.purged("Order", "a")).as("a body never changes").contains("a@x");
    assertThat(deploys.sendsDroppedValues("Order", "a")).isTrue();

    assertThat(
            deploys.deploy(
                edited(
                    source,
                    "public void onAnswer => @Migration(2) Mail(String note) { this(null, note); } public void onAnswer")))
        .isEmpty();
    assertThat(deploys.sendsDroppedValues("Order", "a")).as("after a rollback").isTrue();

    deploys.answerEffects("Order", "a", "\"sent\"");
    assertThat(deploys.sendsDroppedValues("Order", "a")).isFalse();
    assertThat(deploys.purged("Order", "a")).doesNotContain("a@x");
  }

  @Test
  void aPendingEffectKeepsOnlyTheClassesThatItCanHoldFromGoingWithTheirField() {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Order("a"); }
        }
        record Note(int n) {} record Stamp(int n) {}
        record Mail(Stamp stamp) implements Effect<String> { public void onAnswer(String answer) {} }
        class Order extends Entity implements Sender {
          Note note = new Note(1); Stamp stamp = new Stamp(1);
          Order(String key) { super(key); send(new Mail(new Stamp(2))); }
        }
        """;
    Deploys deploys = opened(source);
    String withoutStamp = "Stamp stamp = new Stamp(1); =>  && Stamp => Seal";
    String withoutNote = "Note note = new Note(1); =>  && record Note(int n) {} => ";

    assertRefused(deploys.deploy(edited(source, withoutStamp), "Order.stamp"), "Stamp is gone");
    assertThat(deploys.deploy(edited(source, withoutNote), "Order.note")).isEmpty();
  }

  @Test
  void aDroppedComparatorGivesItsPlaceToNoOtherLambda() {
    Deploys deploys = opened(withFields("", "Set<Long> old = new TreeSet<>((a, b) -> 0);", "1"));
    assertAccepted(deploys, withFields("", "", "1"), "Main.Item.old");

    assertRefused(
        deploys.deploy(withFields("", "Runnable job = () -> {};", "1")),
        "cannot read Item/a",
        "rename or move it");
  }

  @Test
  void aRewriteLeavesOutDroppedValuesAndNothingElse() {
    String source =
        holding(
            "static class Buyer { String name = \"ann\"; String email = \"a@x\"; }",
            "List<Buyer>",
            "List.of(new Buyer())",
            "held.get(0).name");
    Deploys deploys = opened(source);
    assertThat(deploys.purged("Item", "a")).contains("a@x");
    assertAccepted(deploys, edited(source, "String email = \"a@x\"; => "), "Main.Buyer.email");

    assertThat(deploys.purged("Item", "a")).doesNotContain("a@x");
    assertThat(deploys.read("show", "[]")).isEqualTo("ann");
  }

  @Test
  void aPendingEffectKeepsItsCodeWhenItIsNoLongerSent() {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Order("a"); }
          @Workflow public static String show() { return Entity.get(Order.class, "a").state; }
        }
        record Charge(Order of) implements Effect<String> {
          public void onAnswer(String answer) { of.state = answer; }
        }
        class Order extends Entity implements Sender {
          String state = "waiting";
          Order(String key) { super(key); send(new Charge(this)); }
        }
        """;
    Deploys deploys = opened(source);
    assertAccepted(deploys, source.replace("send(new Charge(this));", ""));

    deploys.answerEffects("Order", "a", "\"paid\"");
    assertThat(deploys.read("show", "[]")).isEqualTo("paid");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPendingEffectKeepsItsTypeWhenItsClassIsRenamed(boolean wasSentWithoutItsName) {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Order("a"); }
          @Workflow public static String show() { return Entity.get(Order.class, "a").state; }
        }
        record Charge(Order of) implements Effect<String> {
          public void onAnswer(String answer) { of.state = answer; }
        }
        class Order extends Entity implements Sender {
          String state = "waiting";
          Order(String key) { super(key); send(new Charge(this)); }
        }
        """;
    Deploys deploys = opened(source);
    if (wasSentWithoutItsName) {
      deploys.forget(StoredCode.RESOURCE);
      deploys.forgetEffectName("Order/a", "Charge");
      assertAccepted(deploys, source);
    }
    assertAccepted(
        deploys, edited(source, "Charge => Bill && record => @Renamed(\"shop.Charge\") record"));
    deploys.write("show", "[]");

    assertThat(deploys.pendingEffects("Order", "a"))
        .map(effect -> effect.name() + effect.json().strip())
        .containsExactly("Charge{\"of\":\"a\"}");
    deploys.answerEffects("Order", "a", "\"paid\"");
    assertThat(deploys.read("show", "[]")).isEqualTo("paid");
  }
}
