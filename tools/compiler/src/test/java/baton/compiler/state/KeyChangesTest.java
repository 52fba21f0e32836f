package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.upgrade.CodeGraph;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A deploy may change how keys hash and compare exactly if no stored collection then goes wrong.
 */
class KeyChangesTest {
  private static final String SHOP =
      """
      import java.util.function.*;
      public class Main {
        @Workflow public static void open() { new Player("p", 1); new Player("q", 2); new Item("a"); }
        @Workflow public static String show() { return Entity.get(Item.class, "a").show(); }
        static class Player extends Entity {
          final long points;
          Player(String key, long points) { super(key); this.points = points; }
          long score() { return points + 1; }
          static Player named(String key) { return Entity.get(Player.class, key); }
        }
        /** Guava's ImmutableSet is made like this. */
        static class Slots<E> extends AbstractSet<E> {
          final Object[] table = new Object[8];
          public boolean add(E e) { int i = e.hashCode() & 7; while (table[i] != null) i++; table[i] = e; return true; }
          public boolean contains(Object o) { for (int i = o.hashCode() & 7; table[i] != null; i++) if (o.equals(table[i])) return true; return false; }
          public Iterator<E> iterator() { List<E> all = new ArrayList<>(); for (Object o : table) if (o != null) all.add((E) o); return all.iterator(); }
          public int size() { return 2; }
        }
        %s
        static class Item extends Entity {
          %s held;
          Item(String key) { super(key); held = %s; }
          String show() { return "" + (%s); }
        }
      }
      """;

  private static final String RANKED =
      """
      record K(long n) implements Comparable<K> {
        long rank() { return n; }
        long other() { return 1; }
        public String toString() { return "" + rank(); }
        public int compareTo(K k) { return Long.compare(n, k.n); }
      }
      """;

  private static final String HASHED =
      "record K(int n) { public int hashCode() { return n + 1; } }";

  static String holding(String declarations, String type, String value, String shown) {
    return SHOP.formatted(declarations, type, value, shown);
  }

  static Deploys opened(String source) {
    Deploys deploys = new Deploys(source);
    assertThat(deploys.write("open", "[]")).isEqualTo("null");
    return deploys;
  }

  private static String edited(String source, String edits) {
    return StoredValuesTest.edited(source, edits);
  }

  private static void assertAccepted(Deploys deploys, String source, String... dropped) {
    StoredValuesTest.assertAccepted(deploys, source, dropped);
  }

  /** To try each key within the limits of a request of its own would take hours. */
  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aVerySlowOrderDoesNotHoldUpAReview() {
    String source =
        holding(
            """
            static class K implements Comparable<K> {
              long n, turns;
              public int compareTo(K k) { long sum = 0; for (long i = 0; i < turns; i++) sum += sum * 31 + i; return sum == 1 ? 0 : Long.compare(n, k.n); }
              static Set<K> many() {
                Set<K> all = new TreeSet<>();
                for (int i = 0; i < 20_000; i++) { K k = new K(); k.n = i; all.add(k); }
                for (K k : all) k.turns = 50_000_000;
                return all;
              }
            }
            """,
            "Set<K>",
            "K.many()",
            "held.size()");
    Deploys deploys = opened(source);
    String migrated =
        source.replace(
            "String show() { return \"\" +",
            "@Migration(2) void keep() {} String show() { return \"\" +");

    assertThat(deploys.deploy(migrated)).isEmpty();
    assertRefused(deploys.deploy(migrated.replace("* 31", "* 37")), "too slow");
    assertThat(deploys.deploy(migrated.replace("i < turns", "i < 0"))).isEmpty();
  }

  private static void assertRefused(List<String> obstacles, String... reasons) {
    assertThat(String.join("\n", obstacles)).contains(reasons);
  }

  /** Each stores one bit of a Bloom filter, and no key. */
  @ParameterizedTest(name = "{0}: {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          record K(int n) { public int hashCode() { return n + 1; } } | new K(1) | n + 1 => n + 2 | K | (int n) => (int n, int m) && K(1) => K(1, 0)
          record K(int n) {} | new K(1) | (int n) => (int n, int m) && K(1) => K(1, 0) | K | record K(int n) {} => @Renamed("shop.Main$K") record L(@Renamed("n") int m) { public String toString() { return "l"; } } && new K => new L
          record Id(int n) {} record K(Id id) {} | List.of(new K(new Id(1))) | Id(int n) => Id(long n) | Id | K(Id id) {} => K(Id id) { int twice() { return 2; } }
          enum S { A, B } | S.A | { A, => { @Renamed("A") Z, && S.A => S.Z | S | { A, => { C, A,
          enum S { A, B } record K(S s) { public int hashCode() { return s.ordinal() + 1; } } | new K(S.B) | A, B => B, A | K | A, B => A, B, C
          enum S { A(3); final int code; S(int c) { code = c; } } record K(S s) { public int hashCode() { return s.code; } } | new K(S.A) | A(3) => A(4) | K | A(3) => B(5), A(3)
          static int mix(int n) { return 7 * n; } record K(int n) { public int hashCode() { return mix(n); } } | new K(1) | 7 * n => 9 * n | K | mix => stir
          static final int[] SALT = {7}; record K(int n) { public int hashCode() { return n + SALT[0]; } } | new K(1) | {7} => {9} | K | static final int[] SALT => static final Object MORE = List.of(); static final int[] SALT
          record Id(int n) { public String toString() { return "a" + n; } } record K(Id id) { public int hashCode() { return ("k" + id).hashCode(); } } | new K(new Id(1)) | "a" + n => "b" + n | K | K(Id id) { => K(Id id) { public String toString() { return "k"; }
          abstract static class B { abstract int sum(); public int hashCode() { return sum(); } } static class K extends B { int sum() { return 3; } } | new K() | return 3 => return 4 | K | abstract static class B => static class L extends B { int sum() { return 9; } } @Workflow public static int l() { return new L().sum(); } abstract static class B
          static class K { public int hashCode() { return getClass().hashCode(); } } | new K() | static class K => @Renamed("shop.Main$K") static class L && new K => new L | L | class K { => class K { int n;
          static class K { int n; } record Box(K k) {} | new Box(new K()) | int n; => int n; public int hashCode() { return 5; } | K | int n; => int n, m;
          record K(int n) {} static final Integer BIT = new K(1).hashCode(); | BIT | (int n) => (long n) | K | K(int n) {} => K(int n) { int twice() { return 2; } }
          """)
  void aHashCodeThatHasEscapedMayNotChange(
      String declarations, String key, String edit, String name, String harmless) {
    String bit = "Objects.hashCode(%s) & 63".formatted(key);
    String source =
        holding(
            declarations,
            "BitSet",
            "new BitSet(); held.set(%s)".formatted(bit),
            "held.get(%s)".formatted(bit));
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, edit)), "--drop Main.%s.hashCode".formatted(name));
    assertAccepted(deploys, edited(source, harmless));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          transient int h; K() {} public int hashCode() { if (h == 0) h = 7 + id.hashCode(); return h; }
          Integer h; K() {} public int hashCode() { return cached(); } int cached() { if (h == null) h = 7 + id.hashCode(); return h; }
          final int[] h = {0}; K() {} public int hashCode() { if (h[0] == 0) h[0] = 7 + id.hashCode(); return h[0]; }
          final java.util.concurrent.atomic.AtomicInteger h = new java.util.concurrent.atomic.AtomicInteger(); K() {} public int hashCode() { if (h.get() == 0) h.set(7 + id.hashCode()); return h.get(); }
          final int h; K() { h = 7 + id.hashCode(); } public int hashCode() { return h; }
          final int h; K() { h = 7 + id.hashCode(); } int hash() { return h; } public int hashCode() { return hash(); }
          final long h; K() { h = 7 + id.hashCode(); } public int hashCode() { return Long.hashCode(h); }
          final Integer h; K() { h = 7 + id.hashCode(); } public int hashCode() { return h; }
          """)
  void aHashCodeThatIsKeptInAFieldHasEscapedWithItsParts(String members) {
    String source =
        holding(
            """
            record Id(int n) {} record Other(int o) {} record Pair(K k, Other other) {}
            static class K { final Id id = new Id(1); /**/ public boolean equals(Object o) { return o instanceof K; } %s }
            static Pair pair() { return new Pair(new K(), new Other(1)); }
            """
                .formatted(members),
            "Set<Pair>",
            "new HashSet<>(List.of(pair()))",
            "held.contains(pair())");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, "7 + => 8 +")), "K has changed its hash code");
    assertRefused(deploys.deploy(edited(source, "Id(int n) => Id(long n)")), "Id has changed");
    assertAccepted(
        deploys,
        edited(
            source,
            "/**/ => String note; && Other(int o) {} => Other(int o, int p) { @Migration(2) Other(int o) { this(o, 0); } }"));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          record K(int n, int h) { K(int n) { this(n, 7 + n); } MEMBERS }
          record K(int n, int h) { K { h = 7 + n; } K(int n) { this(n, 0); } MEMBERS }
          static class B { int n, h; MEMBERS } static class K extends B { K(int i) { n = i; h = 7 + i; } }
          """)
  void soHasOneThatIsComputedInAnotherConstructor(String declarations) {
    String members =
        "public int hashCode() { return h; } public boolean equals(Object o) { return o instanceof K k && k.n == n; } /**/";
    String source =
        holding(
            declarations.replace("MEMBERS", members),
            "Set<K>",
            "new HashSet<>(List.of(new K(1)))",
            "held.contains(new K(1))");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, "7 + => 8 +")), "K has changed its hash code");
    assertAccepted(deploys, edited(source, "/**/ => int twice() { return 2 * n; }"));
  }

  @Test
  void aStoredKeyMayNotBeginToPrecomputeItsHashCodeThoughItsDataMayBeComputed() {
    String source =
        holding(
            """
            static class K { final long n; K(int i) { n = 100L * i; }
              public int hashCode() { return Long.hashCode(n); }
              public boolean equals(Object o) { return o instanceof K k && k.n == n; } }
            """,
            "Set<K>",
            "new HashSet<>(List.of(new K(1)))",
            "held.contains(new K(1))");
    Deploys deploys = opened(source);
    String precomputed = "long n; => long n, h; && * i; => * i; h = n + 1; && Code(n) => Code(h)";

    assertRefused(deploys.deploy(edited(source, precomputed)), "K has changed its hash code");
    assertAccepted(deploys, edited(source, "100L * i => i * 100L && Code(n) => Code(n + 1)"));
  }

  @Test
  void anEntityMayMoveUnlessItsHashCodeHasEscaped() {
    String move =
        "static class Player => interface Moved { class Player && key); }\n  } => key); } } } && import java.util.function.*; => import shop.Main.Moved.Player;";
    String escaped = holding("", "int", "Player.named(\"p\").hashCode()", "held");
    String inTable =
        holding(
            "record K(Player p) {}",
            "Set<Object>",
            "new HashSet<>(List.of(Player.named(\"p\"), new K(Player.named(\"q\"))))",
            "held.contains(Player.named(\"p\"))");

    assertRefused(opened(escaped).deploy(edited(escaped, move)), "Moved.Player.hashCode");
    assertAccepted(opened(inTable), edited(inTable, move));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new HashSet<>(List.of(new K(1, S.A)))
          Set.of(new K(1, S.A), new K(2, S.A))
          Map.of(new K(1, S.A), 1).keySet()
          List.of(new K(1, S.A)).stream().distinct().collect(java.util.stream.Collectors.toSet())
          List.of(new K(1, S.A)).stream().collect(java.util.stream.Collectors.groupingBy(k -> k)).keySet()
          java.util.concurrent.ConcurrentHashMap.newKeySet(); held.add(new K(1, S.A))
          new LinkedHashSet<>(ALL)
          """)
  void aKeyOfTheJdksTablesMayGainAComponent(String value) {
    String source =
        holding(
            """
            enum S { A } record K(int n, S s) {} static final Set<K> ALL = Set.of(new K(1, S.A));
            @Workflow public static Set<K> echo(Map<String, Set<K>> keys) { return keys.get("k"); }
            """,
            "Set<K>",
            value,
            "held.contains(new K(1, S.A))");
    Deploys deploys = opened(source);
    assertThat(deploys.write("echo", "[{\"k\": [{\"n\": 1, \"s\": \"A\"}]}]"))
        .isEqualTo("[{n:1,s:A}]");

    assertAccepted(
        deploys,
        edited(
            source,
            "S s) {} => S s, int m) { @Migration(2) K(int n, S s) { this(n, s, 0); } } && S.A) => S.Z) && { A } => { @Renamed(\"A\") Z }"));
  }

  @Test
  void aDeployThatNamesTheClassMayChangeItsHashCodeUnlessAStoredSetThenLosesAKey() {
    String unstored = holding(HASHED, "int", "new K(1).hashCode()", "held");
    assertAccepted(opened(unstored), edited(unstored, "n + 1 => n + 2"), "Main.K.hashCode");

    String stored =
        holding(HASHED, "Object", "new Slots<>(); ((Slots<K>) held).add(new K(1))", "1");
    assertRefused(
        opened(stored).deploy(edited(stored, "n + 1 => n + 2"), "Main.K.hashCode"),
        "Item/a",
        "no longer found");
  }

  @Test
  void anEscapeIsRememberedThroughARenameAndARemoval() {
    String first = holding(HASHED, "int", "new K(1).hashCode()", "held");
    String renamed = edited(first, "new K => new L && record K => record L");
    Deploys deploys = opened(first);
    assertAccepted(deploys, edited(renamed, "record L => @Renamed(\"shop.Main$K\") record L"));
    assertAccepted(deploys, renamed);
    assertRefused(deploys.deploy(edited(renamed, "n + 1 => n + 2")), "L has changed its hash code");

    assertAccepted(deploys, holding("", "int", "0", "held"));
    assertAccepted(deploys, holding("", "int", "1", "held"));
    assertRefused(deploys.deploy(edited(renamed, "n + 1 => n + 2")), "L has changed its hash code");
    assertAccepted(deploys, renamed);
  }

  @Test
  void aHashCodeEscapesIntoTheInitialValueOfANewField() {
    String first = holding(HASHED, "int", "0", "held");
    String second = edited(first, "int held; => int held; int bit = new K(1).hashCode();");
    Deploys deploys = opened(first);
    assertAccepted(deploys, second);

    assertRefused(deploys.deploy(edited(second, "n + 1 => n + 2")), "K has changed its hash code");
  }

  @Test
  void inOlderDataEveryHashCodeCountsUntilADeployNamesIt() {
    String source =
        holding(HASHED, "Set<K>", "new HashSet<>(List.of(new K(1)))", "held.contains(new K(1))");
    Deploys deploys = new Deploys(source);
    deploys.forget(CodeGraph.RESOURCE);
    deploys.write("open", "[]");
    assertRefused(deploys.deploy(edited(source, "n + 1 => n + 2")), "K has changed", "older data");
    assertAccepted(deploys, source);
    assertAccepted(deploys, source + "class Added {}");

    assertRefused(deploys.deploy(edited(source, "n + 1 => n + 2")), "K has changed", "older data");
    assertAccepted(deploys, edited(source, "n + 1 => n + 2"), "Main.K.hashCode");
    assertAccepted(deploys, edited(source, "n + 1 => n + 3"));
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new HashSet<>()
          Collections.newSetFromMap(new LinkedHashMap<>(4, 1, true))
          java.util.concurrent.ConcurrentHashMap.newKeySet()
          Collections.synchronizedSet(new HashSet<>())
          new HashSet<>() {}
          new Slots<>()
          """)
  void equalsMayBeWidenedUnlessTwoStoredKeysThenMeet(String set) {
    String email =
        """
        record Email(String text) {
          String form() { return text.strip(); }
          public boolean equals(Object o) { return o instanceof Email e && e.form().equals(form()); }
          public int hashCode() { return text.length(); }
        }
        """;
    String value = set + "; held.add(new Email(\"ann\")); held.add(new Email(\"Ann\"))";
    String source = holding(email, "Set<Email>", value, "held.contains(new Email(\"ann\"))");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, "strip => toLowerCase")), "Item/a", "become equal");
    assertAccepted(deploys, edited(source, "strip() => replace('-', '_')"));
  }

  @Test
  void soItMayInAMultiset() {
    String bag =
        """
        record Email(String text) { public boolean equals(Object o) { return o instanceof Email e && e.text.equals(text); } public int hashCode() { return 1; } }
        static class Bag extends AbstractCollection<Email> {
          final List<Email> all = List.of(new Email("ann"), new Email("ann"), new Email("Ann"));
          public Iterator<Email> iterator() { return all.iterator(); }
          public int size() { return 3; }
          public boolean equals(Object o) { return o instanceof Bag b && b.all.containsAll(all); }
          public int hashCode() { return 3; }
        }
        """;
    String source = holding(bag, "Bag", "new Bag()", "held.size()");
    Deploys deploys = opened(source);

    assertRefused(
        deploys.deploy(edited(source, "text.equals => text.equalsIgnoreCase")), "become equal");
    assertAccepted(deploys, edited(source, "text.equals => text.strip().equals"));
  }

  @Test
  void aSharedKeyThatCachesItsHashCodeCanBeTried() {
    String source =
        holding(
            """
            static class K { final String s; private transient int h; K(String s) { this.s = s; }
              public boolean equals(Object o) { return o instanceof K k && k.s.equals(s); }
              public int hashCode() { if (h == 0) h = s.length(); return h; } }
            static class Keeper extends Entity { final Object kept; Keeper(String key, Object kept) { super(key); this.kept = kept; } }
            """,
            "List<K> keys = List.of(new K(\"a\"), new K(\"A\")); Set<K>",
            "new HashSet<>(); new Keeper(\"k\", keys); held.addAll(keys)",
            "held.contains(new K(\"a\"))");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, "s.equals => s.equalsIgnoreCase")), "become equal");
    assertAccepted(deploys, edited(source, "s.equals => s.strip().equals"));
  }

  @Test
  void aHashCodeStaysThoughAClassThatItCouldCallIsGone() {
    String source =
        holding(
            """
            interface Part { int sum(); } record One() implements Part { public int sum() { return 1; } }
            record K(Part part) { public int hashCode() { return part.sum(); } }
            @Workflow public static int other() { Part two = () -> 2; return two.sum(); }
            """,
            "int",
            "new K(new One()).hashCode()",
            "held");

    assertAccepted(
        opened(source), edited(source, "Part two = () -> 2; return two.sum(); => return 2;"));
  }

  @Test
  void aDroppedComponentMayNotMergeTwoKeys() {
    String source =
        holding(
            "record K(int n, int m) {}",
            "Map<K, Long>",
            "Map.of(new K(1, 1), 1L, new K(1, 2), 2L)",
            "1");
    String next = edited(source, ", int m =>  && K(1, 1) => K(1) && K(1, 2) => K(2)");

    assertRefused(opened(source).deploy(next, "Main.K.m"), "Item/a", "become equal");
  }

  @ParameterizedTest(name = "{1}: {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | new TreeSet<>() | (n, k.n) => (k.n, n)
          `` | new TreeSet<>() | (n, k.n) => (n / 10, k.n / 10)
          `` | new TreeSet<>() | (n, k.n) => (n / (n - n), k.n)
          `` | new PriorityQueue<>() | (n, k.n) => (k.n, n)
          `` | new TreeSet<K>().descendingSet() | (n, k.n) => (k.n, n)
          `` | Collections.newSetFromMap(new TreeMap<>()) | (n, k.n) => (k.n, n)
          static class G implements Function<K, Long> { public Long apply(K k) { return k.rank(); } } | new TreeSet<>(Comparator.comparing(new G())) | return n; => return -n;
          static <T> Comparator<T> by(ToLongFunction<T> f) { return Comparator.comparingLong(f); } | new TreeSet<>(by(K::rank)) | return n; => return -n;
          static final Comparator<K> BY = Comparator.comparing(k -> k.rank()); | new PriorityQueue<>(BY) | return n; => return -n;
          `` | new TreeSet<>(Comparator.comparing(Object::toString)) | return n; => return 9 - n;
          static <T> T same(T value) { return value; } | new TreeSet<>(Comparator.comparing(Main::same)) | (n, k.n) => (k.n, n)
          enum By implements Comparator<K> { ONE { public int compare(K a, K b) { return a.compareTo(b); } } } | new TreeSet<>(By.ONE.reversed()) | a.compareTo(b) => b.compareTo(a)
          enum T { A, B, C } static T tier(K k) { return k.n() == 1 ? T.A : T.B; } | new TreeSet<>(Comparator.comparing(Main::tier)) | A, B, C => B, A, C
          record By(long n) implements Comparable<By> { public int compareTo(By b) { return (int) (n - b.n); } } | new TreeSet<>(Comparator.comparing(k -> new By(k.n()))) | n - b.n => b.n - n
          enum T { ONE(Comparator.comparing(k -> k.rank())); final Comparator<K> by; T(Comparator<K> c) { by = c; } } | new TreeSet<>((a, b) -> T.ONE.by.compare(a, b)) | return n; => return -n;
          static final Map<String, Function<K, Long>> KEYS = Map.of("a", k -> k.rank()); | new TreeSet<>((a, b) -> Comparator.comparing(KEYS.get("a")).compare(a, b)) | return n; => return -n;
          static final long[] RANKS = {0, 1, 2}; | new TreeSet<>(Comparator.comparing(k -> RANKS[(int) k.n()])) | {0, 1, 2} => {0, 2, 1}
          static class Ties implements Comparator<K> { public int compare(K a, K b) { return a.rank() < b.rank() ? -1 : 1; } } | new TreeSet<>(new Ties()) | return n; => return -n;
          record Heap(Comparator<K> order) {} static class Least extends AbstractCollection<K> { final List<K> all = new ArrayList<>(); final Heap heap = new Heap(Comparator.naturalOrder()); public boolean add(K k) { all.add(k); all.sort(heap.order()); return true; } public Iterator<K> iterator() { return all.iterator(); } public int size() { return all.size(); } } | new Least() | (n, k.n) => (k.n, n)
          """)
  void anOrderMayBeEditedUnlessAStoredCollectionIsThenOutOfOrder(
      String declarations, String collection, String edit) {
    String value = collection + "; held.add(new K(1)); held.add(new K(2))";
    String source = holding(RANKED + declarations, "Collection<K>", value, "held.size()");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, edit)), "how it compares", "Item/a");
    assertAccepted(
        deploys, edited(source, "(n, k.n) => (n + 1, k.n + 1) && return n; => return 2 * n;"));
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          T::name                    | BASIC, => @Renamed("BASIC") USUAL, | BASIC, => @Renamed("BASIC") BRONZE,
          t -> "" + t                | BASIC, => @Renamed("BASIC") USUAL, | BASIC, GOLD => GOLD, BASIC
          Function.<T>identity()     | BASIC, GOLD => GOLD, BASIC         | BASIC, => FREE, BASIC,
          """)
  void anEnumMayChangeUnlessItsStoredConstantsChangePlaces(
      String key, String edit, String harmless) {
    String value = "new TreeSet<>(Comparator.comparing(%s)); held.addAll(List.of(T.values()))";
    String source =
        holding("enum T { BASIC, GOLD }", "Set<T>", value.formatted(key), "held.size()");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, edit)), "no longer in order");
    assertAccepted(deploys, edited(source, harmless));
  }

  @Test
  void aClassMayNotBeRenamedPastAnotherThatIsSortedByName() {
    String source =
        holding(
            "record A() {} record B() {}",
            "Set<Object>",
            "new TreeSet<>(Comparator.comparing(o -> o.getClass().getName())); held.add(new A()); held.add(new B())",
            "1");

    assertRefused(
        opened(source)
            .deploy(
                edited(
                    source,
                    "record A => @Renamed(\"shop.Main$A\") record Z && new A() => new Z()")),
        "no longer in order");
  }

  @Test
  void aSetKeepsItsOrderThoughOnlyAnEarlierVersionMadeIt() {
    Deploys deploys = opened(holding(RANKED, "Set<K>", "new TreeSet<>()", "1"));
    String second = holding(RANKED, "Set<K>", "null", "held.addAll(List.of(new K(1), new K(2)))");
    assertThat(deploys.deploy(second)).isEmpty();
    deploys.write("show", "[]");

    assertRefused(deploys.deploy(edited(second, "(n, k.n) => (k.n, n)")), "no longer in order");
  }

  @Test
  void soDoesTheInitialValueOfAField() {
    String first = holding(RANKED, "int", "0", "held");
    String second =
        edited(
            first,
            "int held; => int held; Set<K> more = new TreeSet<>(List.of(new K(1), new K(2)));");
    Deploys deploys = opened(first);
    assertAccepted(deploys, second);

    assertRefused(deploys.deploy(edited(second, "(n, k.n) => (k.n, n)")), "no longer in order");
  }

  @Test
  void aSetInADroppedFieldNeedsNoOrderUnlessARemainingFieldSharesIt() {
    String declarations =
        RANKED.replace(
            "record K(long n) implements Comparable<K> {",
            "static class K implements Comparable<K> { final long n; K(long n) { this.n = n; }");
    String source =
        holding(
            declarations,
            "Set<K> early; Collection<K>",
            "new ArrayList<>(early = new TreeSet<>(List.of(new K(1), new K(2))))",
            "held");
    String edit = "Set<K> early; =>  && early = =>  && (n, k.n) => (k.n, n)";
    assertAccepted(opened(source), edited(source, edit), "Main.Item.early");

    String shared = edited(source, "new ArrayList<>(early => (early");
    assertRefused(
        opened(shared).deploy(edited(shared, edit), "Main.Item.early"), "no longer in order");
  }

  @Test
  void aKeyThatChangedInsideItsCollectionBlocksNoDeploy() {
    String source =
        holding(
            "static class K implements Comparable<K> { long n; K(long n) { this.n = n; } public int compareTo(K k) { return Long.compare(n, k.n); } }",
            "Queue<K>",
            "new PriorityQueue<>(List.of(new K(1), new K(2))); held.peek().n = 5",
            "held.peek().n");

    assertAccepted(opened(source), edited(source, "(n, k.n) => (n + 1, k.n + 1)"));
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | Comparator.comparing(row -> row.player().score())
          static final Comparator<Row> BY = Comparator.comparingLong(row -> row.player().score()); | BY
          static final Comparator<Row> BY = Comparator.comparingLong(row -> row.player().score()); static class By implements Comparator<Row> { public int compare(Row a, Row b) { return BY.compare(a, b); } } | new By()
          """)
  void anOrderThatNeedsAnEntityCannotBeTriedAndSoMayNotBeEdited(String declarations, String order) {
    String source =
        holding(
            "record Row(Player player) { public String toString() { return \"r\" + player.key(); } }"
                + declarations,
            "Set<Row>",
            "new TreeSet<>(%s); held.add(new Row(Player.named(\"p\"))); held.add(new Row(Player.named(\"q\")))"
                .formatted(order),
            "held.size()");
    Deploys deploys = opened(source);

    assertRefused(deploys.deploy(edited(source, "points + 1 => -points")), "cannot be tried");
    assertAccepted(deploys, edited(source, "\"r\" => \"row\""));
  }

  @Test
  void aFunctionThatOrdersNothingMayBeEdited() {
    String source =
        holding(
            """
            static class Tax implements Function<Long, Long> { public Long apply(Long n) { return n + 1; } }
            static Comparator<Long> by(ToLongFunction<Long> f) { return Comparator.comparingLong(f); }
            """,
            "Tax tax = new Tax(); Set<Long>",
            "new TreeSet<>(by(n -> -n)); held.addAll(List.of(1L, 2L))",
            "held");

    assertAccepted(opened(source), edited(source, "n + 1 => n + 2"));
  }

  @Test
  void theStateIsNotSearchedIfNothingThatACollectionCanCallHasChanged() {
    String reply =
        "record Reply(int n) {} @Workflow public static Object reply() { return Optional.of(3).map(n -> new Reply(n + 4)); }";
    String source =
        holding(RANKED + reply, "Set<K>", "new TreeSet<>(List.of(new K(1), new K(2)))", "held");
    Deploys deploys = opened(source);

    assertAccepted(
        deploys,
        edited(
            source,
            "return 1; => return 2; && held; => held; int more; && n + 4 => n + 5 && Reply(int => Reply(long"));
    assertThat(deploys.hasSearched()).isFalse();
  }
}
