package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeTest {
  private static final String FIRST =
      """
      public class Main {
        @Workflow public static void open() { new Cart("c"); }
      }
      enum Size { SMALL, LARGE }
      record Line(String sku, int count, Size size) {}
      class Note { List<Note> replies = new ArrayList<>(List.of(this)); }
      class Cart extends Entity {
        int total = 7;
        String owner = "ann";
        Note[] notes = {new Note()};
        Map<Line, Integer> prices = new HashMap<>(Map.of(new Line("a", 2, Size.LARGE), 30));
        Map<Size, String> labels = new EnumMap<>(Map.of(Size.SMALL, "s", Size.LARGE, "l"));
        Set<String> tags = new TreeSet<>((a, b) -> b.compareTo(a));
        Cart(String key) { super(key); tags.addAll(List.of("x", "y")); }
      }
      """;

  private static final String SECOND =
      """
      public class Main {
        @Workflow public static String show() { return Entity.get(Cart.class, "c").show(); }
      }
      @Migration(2) enum Size { @Renamed("LARGE") BIG, MEDIUM, SMALL }
      @Renamed("shop.Line")
      record Item(@Renamed("sku") String code, long count, Size size, String colour) {}
      class Cart extends Entity {
        long total;
        @Renamed("owner") String customer;
        boolean paid;
        Map<Item, Integer> prices;
        Map<Size, String> labels;
        Set<String> tags = new TreeSet<>((a, b) -> b.compareTo(a));
        Cart(String key) { super(key); }
        String show() {
          tags.stream().map(tag -> tag + "!").toList().forEach(tags::add);
          return total + customer + paid + prices.get(new Item("a", 2, Size.BIG, null)) + labels + tags;
        }
      }
      """;

  private static final Program OLD = OneWorker.compile(FIRST);

  /** As if every class and constant had been stored. */
  private static final BitSet EVERYTHING = new BitSet();

  static {
    EVERYTHING.set(0, 1_000);
  }

  private static List<String> check(Program old, Program next) {
    return Compatibility.check(old, next, EVERYTHING);
  }

  /** Against what the old version's {@code open} really stores. */
  private static List<String> checkOpened(Program old, Program next) {
    OneWorker worker = new OneWorker(old, Map.of());
    assertThat(worker.run("open", "[]")).isEqualTo("null");
    worker.store();
    return Compatibility.check(old, next, old.storedKinds());
  }

  private static byte[] successor(byte[] present, byte[] next, AcceptedLosses consent) {
    return Compatibility.review(present, next, EVERYTHING, consent).code();
  }

  private static Program deployed(String present, String next) {
    return Programs.load(
        successor(OneWorker.jarOf(present), OneWorker.jarOf(next), AcceptedLosses.NONE));
  }

  @Test
  void addedRemovedRenamedAndWidenedFieldsAreRead() {
    Program next = deployed(FIRST, SECOND);
    assertThat(check(OLD, next)).isEmpty();
    OneWorker before = new OneWorker(OLD, Map.of());
    before.run("open", "[]");

    OneWorker after = new OneWorker(next, before.store());
    assertThat(after.run("show", "[]")).isEqualTo("\"7annfalse30{BIG=l, SMALL=s}[y!, y, x!, x]\"");
    after.store();
    assertThat(after.run("show", "[]")).startsWith("\"7annfalse30{BIG=l, SMALL=s}[y!!, ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Set<Object>", "Set<String>"})
  void aSingletonThatOnlyAnEarlierVersionMadeIsStillWatched(String declared) {
    String source =
        """
        public class Main {
          @Workflow public static void open() { new Cart("c").fill(); }
          @Workflow public static boolean ask() {
            Cart cart = Entity.get(Cart.class, "c");
            return cart.has(cart.any());
          }
        }
        class Cart extends Entity {
          DECLARED tokens;
          Cart(String key) { super(key); }
          void fill() { tokens = (Set) Collections.singleton(new Object()); }
          Object any() { return tokens.iterator().next(); }
          boolean has(Object token) { return tokens.contains(token); }
        }
        """
            .replace("DECLARED", declared);
    OneWorker before = new OneWorker(OneWorker.compile(source), Map.of());
    before.run("open", "[]");

    Program next = deployed(source, source.replace("Collections.singleton", "Set.of"));
    assertThat(new OneWorker(next, before.store()).run("ask", "[]")).contains("baton.Unsupported");
  }

  @Test
  void aSingletonOutlivesAnotherConstantThatHeldIt() {
    String source =
        """
        public class Main {
          static final List<Object> ALSO = List.of(Nil.INSTANCE);
          @Workflow public static void open() { new Cart("c").rest = Nil.INSTANCE; }
          @Workflow public static boolean ask() { return Entity.get(Cart.class, "c").rest == Nil.INSTANCE; }
        }
        class Nil { static final Nil INSTANCE = new Nil(); }
        class Cart extends Entity { Nil rest; Cart(String key) { super(key); } }
        """;
    Program first = OneWorker.compile(source);
    OneWorker before = new OneWorker(first, Map.of());
    before.run("open", "[]");

    Program next = deployed(source, source.replace("List.of(Nil.INSTANCE)", "List.of()"));
    assertThat(check(first, next)).isEmpty();
    assertThat(new OneWorker(next, before.store()).run("ask", "[]")).contains("true");
  }

  @Test
  void everyChangeThatWouldStrandDataIsNamed() {
    String changed =
        FIRST
            .replace("int total = 7", "String total")
            .replace("{ SMALL, LARGE }", "{ SMALL, BIG }")
            .replace("Size.LARGE", "Size.BIG")
            .replace("Note", "Remark")
            .replace("Set<String> tags", "Runnable first = () -> {}; Set<String> tags");
    List<String> reasons = check(OLD, OneWorker.compile(changed));
    assertThat(reasons)
        .anyMatch(reason -> reason.contains("Cart.total was int and is now String"))
        .anyMatch(reason -> reason.contains("shop.Size.LARGE is gone"))
        .anyMatch(reason -> reason.contains("@Renamed(\"shop.Note\")"))
        .anyMatch(reason -> reason.contains("A lambda in Cart.new is stored"));
  }

  private static final String SORTED =
      """
      public class Main {
        static final Comparator<Bid> BY_PRICE = Comparator.comparingInt(Bid::price);
        static final List<String> RANKS = List.of("gold", "silver");
        static int rank(String name) { return RANKS.indexOf(name); }
        @Workflow public static void open() { new Book("b").add(); }
        @Workflow public static String local() {
          Set<String> names = new TreeSet<>((x, y) -> x.length() - y.length());
          return "" + names + List.of(1).stream().sorted((x, y) -> x - y).toList();
        }
      }
      enum Size { SMALL, LARGE }
      enum Side { BUY, SELL }
      record Bid(int price, Side side) {}
      record Day(int number) implements Comparable<Day> {
        public int compareTo(Day other) { return number - other.number; }
      }
      class Book extends Entity {
        Set<Bid> bids = new TreeSet<>(Main.BY_PRICE);
        Queue<Bid> queue = new PriorityQueue<>(Comparator.comparing(Bid::side));
        Map<Day, String> days = new TreeMap<>();
        Set<Size> sizes = new TreeSet<>();
        Map<String, SortedSet<String>> medals = new HashMap<>();
        Book(String key) { super(key); }
        void add() {
          medals.put("a", new TreeSet<>((a, b) -> Main.rank(a) - Main.rank(b)));
          medals.get("a").addAll(Main.RANKS);
          bids.addAll(List.of(new Bid(1, Side.BUY), new Bid(2, Side.SELL)));
          queue.addAll(bids);
          days.putAll(Map.of(new Day(1), "a", new Day(2), "b"));
          sizes.addAll(List.of(Size.SMALL, Size.LARGE));
        }
      }
      """;

  @Test
  void everyChangeToAStoredOrderIsRefusedAndNoOther() {
    Deploys deploys = new Deploys(SORTED);
    deploys.write("open", "[]");
    String harmless =
        SORTED
            .replace("x.length() - y.length()", "y.length() - x.length()")
            .replace("x - y", "y - x")
            .replace("enum ", "@Migration(2) enum ")
            .replace("SMALL, LARGE", "TINY, SMALL, MEDIUM, LARGE")
            .replace("BUY, SELL", "HOLD, BUY, SELL")
            .replace("static int rank", "static final Object NOTE = List.of();\nstatic int rank")
            .replace("rank(", "placeOf(");
    for (String edit :
        List.of(
            "BUY, SELL => SELL, BUY",
            "number - other.number => other.number - number",
            "SMALL, LARGE => LARGE, SMALL",
            "RANKS.indexOf(name) => -RANKS.indexOf(name)",
            "Side side) {} => Side side) { public int price() { return -price; } }",
            "\"gold\", \"silver\" => \"silver\", \"gold\"")) {
      assertThat(deploys.deploy(StoredValuesTest.edited(SORTED, edit)))
          .as(edit)
          .singleElement()
          .asString()
          .contains("how it compares", "Book/b");
    }
    assertThat(deploys.deploy(SORTED.replace("(Bid::price)", "(Bid::price).reversed()")))
        .anyMatch(reason -> reason.contains("BY_PRICE has changed"));
    assertThat(deploys.deploy(harmless)).isEmpty();
  }

  private static final String VIEWS =
      """
      public class Main {
        static final Comparator<Integer> UP = (a, b) -> up(a, b);
        static final SortedSet<Integer> NONE = new TreeSet<>(UP);
        static final Comparator<Integer> DOWN = (a, b) -> down(a, b);
        static int up(int a, int b) { return a - b; }
        static int down(int a, int b) { return b - a; }
        @Workflow public static void open() { new Book("b").fill(true); }
      }
      record Day(int number) implements Comparable<Day> {
        public int compareTo(Day other) { return number - other.number; }
      }
      class Index { TreeMap<Integer, String> map = new TreeMap<>(Main.DOWN); }
      class Box<T> { T content; }
      class Book extends Entity {
        Set<Integer> keys;
        Queue<Integer> copy;
        Collection<String> values;
        Set<Map.Entry<Day, String>> entries;
        Book(String key) { super(key); }
        void fill(boolean flag) { FILL }
      }
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          var all = new TreeSet<>(Main.DOWN); all.addAll(List.of(6, 7)); keys = all.headSet(5).reversed();
          var index = new Index(); index.map.putAll(Map.of(6, "", 7, "")); keys = index.map.keySet();
          var box = new Box<Set<Integer>>(); box.content = new TreeSet<>(Main.DOWN); keys = box.content; keys.addAll(List.of(6, 7));
          copy = new PriorityQueue<>(Main.NONE); copy.addAll(List.of(6, 7));
          values = new TreeMap<>(Map.of(new Day(1), "", new Day(2), "")).headMap(new Day(5)).values();
          entries = new TreeMap<>(Map.of(new Day(1), "", new Day(2), "")).entrySet();
          """)
  void anOrderIsGuardedWhereverAViewOrACopyTakesIt(String fill) {
    String source = VIEWS.replace("FILL", fill);
    String changed =
        source
            .replace("return a - b", "return 2 * b - 2 * a")
            .replace("return b - a", "return a - b")
            .replace("number - other.number", "other.number - number");
    Deploys deploys = new Deploys(source);
    deploys.write("open", "[]");

    assertThat(deploys.deploy(changed)).singleElement().asString().contains("no longer in order");
  }

  @Test
  void aViewThatIsOnlyReadGuardsNothing() {
    String source = VIEWS.replace("FILL", "keys = new HashSet<>(new Index().map.keySet());");
    Deploys deploys = new Deploys(source);
    deploys.write("open", "[]");

    assertThat(deploys.deploy(source.replace("b - a", "a - b"))).isEmpty();
  }

  /** Each step passes by itself, which is why a deploy is checked against every earlier version. */
  @Test
  void someChangesShowOnlyAgainstTheVersionThatStoredTheObject() {
    String first = VIEWS.replace("FILL", "keys = new TreeSet<>(Main.DOWN);");
    String second = VIEWS.replace("FILL", "").replace("Queue<Integer> copy;", "");
    String third = second.replace("keys;", "keys; String copy;");
    List<Program> versions = Stream.of(first, second, third).map(OneWorker::compile).toList();

    assertThat(check(versions.get(0), versions.get(1))).isEmpty();
    assertThat(checkOpened(versions.get(1), versions.get(2))).isEmpty();
    assertThat(check(versions.get(0), versions.get(2)))
        .anyMatch(reason -> reason.contains("Book.copy was Queue<Integer> and is now String"));
  }

  private static final String TOTALS =
      """
      public class Main {
        @Workflow public static void open(String key) { new Cart(key); }
        @Workflow public static String show(String key) { return Entity.get(Cart.class, key).show(); }
      }
      class Note {
        int total = 8;
        public int hashCode() { return total; }
        String show() { return "" + total; }
      }
      class Cart extends Entity {
        int total = 7;
        int kept = 9;
        Note note = new Note();
        Set<Note> notes = new HashSet<>(Set.of(note));
        Cart(String key) { super(key); }
        String show() { return total + note.show() + kept + notes.contains(note); }
      }
      """;

  /** No object is written between its making and the end, so each still holds its old values. */
  @ParameterizedTest
  @ValueSource(
      strings = {"static final int total", "@Renamed(\"total\") int sum = 1; static int total"})
  void aFieldThatComesBackIsEmptyInEveryOlderObject(String removal) {
    byte[] with = OneWorker.jarOf(TOTALS);
    byte[] without = OneWorker.jarOf(TOTALS.replace("int total", removal));
    byte[] bare = OneWorker.jarOf(TOTALS.replaceAll("int total = [0-9]+", "int total"));
    byte[] jar = with;
    Map<String, byte[]> stored = Map.of();
    for (String key : List.of("[\"first\"]", "[\"second\"]")) {
      OneWorker worker = new OneWorker(Programs.load(jar), stored);
      worker.run("open", key);
      stored = worker.store();
      assertThat(new OneWorker(Programs.load(jar), stored).run("show", key))
          .isEqualTo("\"789true\"");

      jar = successor(successor(jar, without, AcceptedLosses.NONE), bare, AcceptedLosses.NONE);
      assertThat(new OneWorker(Programs.load(jar), stored).run("show", key))
          .isEqualTo("\"009true\"");
      jar = successor(jar, with, AcceptedLosses.NONE);
    }
  }

  @Test
  void aFieldCannotForgetItsOldName() {
    Program forgetful = OneWorker.compile(SECOND.replace("@Renamed(\"owner\")", ""));
    assertThat(check(OneWorker.compile(SECOND), forgetful))
        .singleElement()
        .asString()
        .startsWith("Cart.customer may still be stored as owner");
  }

  @Test
  void anEntityClassCannotGo() {
    assertThat(check(OLD, OneWorker.compile(FIRST.replace("Cart", "Basket"))))
        .singleElement()
        .asString()
        .startsWith("The class Cart is gone");
  }
}
