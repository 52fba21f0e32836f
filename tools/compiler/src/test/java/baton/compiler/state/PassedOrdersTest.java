package baton.compiler.state;

import static baton.compiler.state.KeyChangesTest.holding;
import static baton.compiler.state.KeyChangesTest.opened;
import static baton.compiler.state.StoredValuesTest.assertAccepted;
import static baton.compiler.state.StoredValuesTest.edited;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy keeps an order, however far apart its values, its comparator and its search lie. */
@Tag("campaign")
class PassedOrdersTest {
  private static final String FLIP = "+n => -n";

  private static final String QUERY =
      "record Query<E>(List<E> l, Comparator<E> by) { boolean run() { return pass(l, by); } }";

  private static final String LISTS =
      """
      static long rank(long n) { return +n; }
      static List<Long> two() { return new ArrayList<>(List.of(2L, 1L)); }
      static boolean has(Iterable<Long> l, long x) { /**/ for (long n : l) if (rank(n) >= rank(x)) return n == x; return false; }
      static boolean second(List<Long> l) { return has(l, 2); }
      static boolean third(List<Long> l) { return second(l); }
      static void order(List<Long> l) { l.sort(null); }
      static <E> E same(E e) { return e; }
      record Box<E>(E in) {}
      static class T { %s boolean show() { %s } }
      """;

  private static final String COMPARATORS =
      """
      static long rank(long n) { return +n; }
      record K(long n) {}
      record By(boolean ranks) implements Comparator<K> { public int compare(K a, K b) { return ranks ? Long.compare(rank(a.n), rank(b.n)) : 0; } }
      static final Comparator<K> BY = Comparator.comparingLong(k -> rank(k.n));
      static class Has<V> extends Entity { final V v; Has(String key, V v) { super(key); this.v = v; } }
      record Tree<E>(E e, Tree<E> l) { boolean has(E x, Comparator<E> by) { int c = by.compare(x, e); return c == 0 || (c < 0 && l != null && l.has(x, by)); } }
      @Workflow public static Object other() { return List.of("x").stream().map(s -> s + 77).toList(); }
      static List<K> three() { return List.of(new K(1), new K(2), new K(3)); }
      static <E> boolean find(List<E> l, Comparator<E> by) { return Collections.binarySearch(l, l.get(0), by) == 0; }
      static <E> boolean byKey(List<E> l, ToLongFunction<E> key) { return pass(l, Comparator.comparingLong(key)); }
      static <E> boolean pass(List<E> l, Comparator<E> by) { return find(l, by); }
      """;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          two calls ¦ SORTED ¦ return second(a);
          three calls ¦ SORTED ¦ return third(a);
          a recursion ¦ SORTED boolean go(List<Long> l, int i) { return i == 0 ? second(l) : go(l, i - 1); } ¦ return go(a, 3);
          results ¦ SORTED List<Long> all() { return a; } List<Long> view() { return Collections.unmodifiableList(all()); } ¦ return has(same(view()), 2);
          another field ¦ SORTED Collection<Long> b; { keep(a); } void keep(List<Long> l) { b = List.copyOf(l); } ¦ return has(b, 2);
          a record ¦ SORTED boolean open(Box<List<Long>> b) { return b instanceof Box(var l) && second(l); } ¦ return open(new Box<>(a));
          a capture ¦ SORTED ¦ List<Long> l = a; BooleanSupplier s = () -> second(l); return s.getAsBoolean();
          a function's argument ¦ SORTED ¦ Predicate<List<Long>> p = Main::third; return p.test(a);
          a function's result ¦ SORTED ¦ Supplier<List<Long>> s = () -> a; return third(s.get());
          an interface ¦ SORTED interface F { boolean on(long pad, List<Long> l); } ¦ F f = (pad, l) -> third(l); return f.on(0, a);
          an anonymous class ¦ SORTED ¦ Predicate<List<Long>> p = new Predicate<>() { public boolean test(List<Long> l) { return third(l); } }; return p.test(a);
          a callback ¦ SORTED ¦ return Optional.of(a).map(l -> third(l)).get();
          variable arguments ¦ SORTED boolean any(List<Long>... all) { return second(all[0]); } ¦ return any(a);
          copies ¦ SORTED ¦ Long[] b = new Long[2]; System.arraycopy(a.toArray(new Long[0]).clone(), 0, b, 0, 2); List<Long> c = new ArrayList<>(); Collections.addAll(c, b); return third(c.stream().collect(java.util.stream.Collectors.toList()));
          another entity ¦ SORTED static class E extends Entity { final List<Long> l = new ArrayList<>(); E(String key, List<Long> in) { super(key); l.addAll(in); } } E e = new E("e", List.copyOf(a)); ¦ return third(e.l);
          sorted by helpers ¦ List<Long> a = two(); { tidy(a); } void tidy(List<Long> l) { order(l); } ¦ return has(a, 2);
          sorted through a getter ¦ List<Long> a = two(); { order(same(all())); } List<Long> all() { return a; } ¦ return has(a, 2);
          sorted before it is stored ¦ Box<List<Long>> b = new Box<>(made()); static List<Long> made() { return two().stream().sorted().toList(); } ¦ return has(b.in(), 2);
          sorted inside a map ¦ Map<String, List<Long>> m = new HashMap<>(); { m.computeIfAbsent("k", k -> two()).sort(null); } ¦ for (var e : m.entrySet()) return third(e.getValue()); return false;
          sorted by a method reference ¦ Map<String, List<Long>> m = Map.of("k", two()); { m.values().forEach(Collections::sort); } ¦ return third(m.get("k"));
          put into nested maps ¦ Map<Long, Map<Long, List<Long>>> m = Map.of(1L, new HashMap<>()); { m.get(1L).put(2L, two().stream().sorted().toList()); } ¦ return third(m.get(1L).get(2L));
          grouped ¦ Map<Long, List<Long>> m = two().stream().sorted().collect(java.util.stream.Collectors.groupingBy(n -> n / 9)); ¦ return third(m.get(0L));
          behind a wrapper ¦ SORTED class W implements Iterable<Long> { public Iterator<Long> iterator() { return a.iterator(); } } ¦ return has(new W(), 2);
          copied by a loop ¦ SORTED List<Long> b = new ArrayList<>(); { for (Long n : a) b.add(n); } ¦ return third(b);
          only in a stored lambda ¦ BooleanSupplier s; { List<Long> l = two(); order(l); s = () -> third(l); } ¦ return s.getAsBoolean();
          """)
  void aSortedListIsFollowedToItsScan(String way, String members, String shown) {
    String source = withLists(members, shown);
    Deploys deploys = opened(source);

    assertAccepted(deploys, edited(source, "/**/ => int size = \"ab\".length();"));
    assertNeedsConsent(deploys, edited(source, FLIP), "Main.search");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          a sorted copy that is not stored ¦ List<Long> b = two(); ¦ List<Long> c = new ArrayList<>(b); order(c); return third(c);
          the source of a sorted copy ¦ List<Long> b = two(), c = copy(b); static List<Long> copy(List<Long> l) { l = new ArrayList<>(l); order(l); return l; } ¦ return third(b);
          a helper that both lists are given to ¦ SORTED List<Long> b = List.of(2L); int count(List<Long> l) { return l.size(); } ¦ return count(a) > count(b) && third(b);
          another argument ¦ SORTED List<Long> b = List.of(2L); boolean both(List<Long> l, List<Long> m) { return !l.isEmpty() && third(m); } ¦ return both(a, b);
          a filter that reads all ¦ SORTED long x = 2; ¦ return a.stream().filter(n -> rank(n) >= x).count() > 0;
          a stream that stops at a constant ¦ SORTED ¦ return a.stream().filter(n -> rank(n) > 1).findFirst().isPresent();
          a stream of another list ¦ SORTED List<Long> b = List.of(2L); long x = 2; ¦ return b.stream().filter(n -> rank(n) >= x).findFirst().isPresent();
          an element ¦ SORTED List<Long> b = new ArrayList<>(); { move(a, b); } static <E> void move(List<E> from, List<E> to) { to.add(from.get(0)); } ¦ return third(b);
          the lists in a sorted list ¦ List<List<Long>> all = new ArrayList<>(List.of(two())); { all.sort(Comparator.comparing(List::size)); } ¦ return third(all.get(0));
          """)
  void aLoopThatReliesOnNoStoredOrderMayChange(String way, String members, String shown) {
    String source = withLists(members, shown);

    assertThat(opened(source).deploy(edited(source, FLIP))).isEmpty();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          the comparator elsewhere ¦ List<K> l = three(); Has<Comparator<K>> ¦ new Has<>("h", Comparator.comparingLong(k -> rank(k.n))) ¦ Collections.binarySearch(l, new K(1), held.v) == 0
          the values elsewhere ¦ By by = new By(true); Has<List<K>> ¦ new Has<>("h", three()) ¦ pass(held.v, by)
          a stored constant ¦ Comparator<K> by = BY; Has<List<K>> ¦ new Has<>("h", three()) ¦ pass(held.v, by)
          a sorted set's ¦ TreeSet<K> set = new TreeSet<>(new By(true)); Has<List<K>> ¦ new Has<>("h", three()) ¦ Collections.binarySearch(held.v, new K(1), set.comparator()) == 0
          a tree ¦ By by = new By(true); Has<Tree<K>> ¦ new Has<>("h", new Tree<>(new K(2), new Tree<>(new K(1), null))) ¦ held.v.has(new K(1), by)
          one value in each entity ¦ Comparator<K> by = new By(true); Has<K> low = new Has<>("l", new K(1)); Has<K> ¦ new Has<>("h", new K(2)) ¦ by.compare(low.v, held.v) < 0
          two of one class ¦ By a = new By(false), by = new By(true), c = new By(false); List<K> ¦ three() ¦ pass(held, by)
          """)
  void aStoredComparatorIsTriedOnAllValues(String way, String type, String value, String shown) {
    String source = holding(COMPARATORS, type, value, shown);
    Deploys deploys = opened(source);

    assertAccepted(deploys, edited(source, "+n => 2 * n"));
    assertNeedsConsent(deploys, edited(source, FLIP), "Main.K.compareTo");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          stored, for numbers ¦ Has<Comparator<Long>> ¦ new Has<>("h", Comparator.comparingLong(n -> rank(n))) ¦ Collections.binarySearch(List.of(1L, 2L, 3L), 1L, held.v) == 0
          stored and passed on ¦ Comparator<Long> by = (a, b) -> Long.compare(rank(a), rank(b)); Has<List<Long>> ¦ new Has<>("h", List.of(1L, 2L, 3L)) ¦ pass(held.v, by)
          in a record ¦ QUERY List<K> ¦ three() ¦ new Query<>(held, Comparator.comparingLong(k -> rank(k.n))).run()
          in a record from a helper ¦ QUERY static Query<K> query(List<K> l) { return new Query<>(l, new By(true)); } List<K> ¦ three() ¦ query(held).run()
          in a list ¦ static boolean first(List<K> l, List<Comparator<K>> all) { return pass(l, all.get(0)); } List<K> ¦ three() ¦ first(held, List.of(BY))
          of a named class ¦ List<K> ¦ three() ¦ Collections.binarySearch(held, new K(1), new By(true)) == 0
          as a key function ¦ List<K> ¦ three() ¦ byKey(held, k -> rank(k.n))
          only passed on ¦ List<K> ¦ three() ¦ pass(held, Comparator.comparingLong(k -> rank(k.n)))
          """)
  void oneThatCannotBeTriedIsKnownByItsCode(String way, String type, String value, String shown) {
    String source = holding(COMPARATORS, type.replace("QUERY", QUERY), value, shown);
    Deploys deploys = opened(source);

    assertAccepted(deploys, edited(source, "77 => 78"));
    assertNeedsConsent(deploys, edited(source, FLIP), "Main.Item.binarySearch");
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '¦',
      textBlock =
          """
          SORTED long x = 2; ¦ return a.stream().filter(n -> rank(n) >= rank(x)).findFirst().get() == x;
          SORTED long x = 2; ¦ return a.stream().takeWhile(n -> rank(n) <= rank(x)).anyMatch(n -> n == x);
          SORTED long x = 2; boolean isLow(long n) { return rank(n) < rank(x); } ¦ return a.stream().mapToLong(n -> n).dropWhile(this::isLow).sum() == x;
          SORTED long x = 2; long at(int i) { return a.get(i); } ¦ for (int i = 0; i < 2; i++) if (rank(at(i)) >= rank(x)) return at(i) == x; return false;
          Comparator<Long> by = Comparator.comparing(n -> rank(n)); long pivot = 2, low = 1; ¦ return (by.compare(1L, pivot) < 0 ? low : pivot) == 1;
          """)
  void aSearchMayHideItsLoopOrItsList(String members, String shown) {
    String source = withLists(members, shown);

    assertNeedsConsent(opened(source), edited(source, FLIP), "Main.T.search");
  }

  @Test
  void aVariableOfARunCountsAsStored() {
    String run =
        """
        static class R extends Run<Boolean> {
          R(String key) { super(key); start(); }
          protected Boolean run() { List<Long> l = two(); order(l); sleep("w", java.time.Duration.ofDays(1)); return third(l); }
        }
        R r = new R("r");
        """;
    String source = withLists(run, "return true;");

    assertThat(opened(source).deploy(edited(source, FLIP)).toString())
        .contains("--drop Main.search");
  }

  @Test
  void newEntitiesMayStoreAnotherComparator() {
    String source =
        holding(
            COMPARATORS + QUERY, "Query<K>", "new Query<>(three(), new By(true))", "held.run()");

    assertAccepted(opened(source), edited(source, "By(true) => By(false)"));
  }

  @Test
  void aComparatorInAnUnstoredObjectOfAStoredClassIsKnownByItsCode() {
    String source =
        holding(
            COMPARATORS + QUERY,
            "Query<K>",
            "new Query<>(three(), null)",
            "new Query<>(held.l(), new By(true)).run()");

    assertNeedsConsent(opened(source), edited(source, FLIP), "Main.Item.binarySearch");
  }

  @Test
  void tooManyValuesBarOnlyAnEditToAComparatorOfTheirs() {
    String many =
        """
        record M(String s) {}
        record ByText() implements Comparator<M> { public int compare(M a, M b) { return a.s.compareTo(b.s); } }
        @Workflow public static void add(String key, String text) { new Has<>(key, new M(text + "x".repeat(500_000))); }
        """;
    String type = "By by = new By(true); ByText other = new ByText(); List<K>";
    String source = holding(COMPARATORS + many, type, "three()", "pass(held, by)");
    String doubled = edited(source, "a.s.compareTo => 2 * a.s.compareTo");
    Deploys deploys = opened(source);
    for (int key = 0; key < 70; key++) {
      assertThat(deploys.write("add", "[\"s%d\", \"same\"]".formatted(key))).isEqualTo("null");
    }
    assertAccepted(deploys, doubled);
    for (int key = 0; key < 70; key++) {
      assertThat(deploys.write("add", "[\"%d\", \"%1$d\"]".formatted(key))).isEqualTo("null");
    }

    assertThat(deploys.deploy(source).toString()).contains("too many", "--drop Main.M.compareTo");
    assertAccepted(deploys, edited(doubled, "+n => 2 * n"));
  }

  private static String withLists(String members, String shown) {
    String sorted = "List<Long> a = two(); { a.sort(null); }";
    return holding(
        LISTS.formatted(members.replace("SORTED", sorted), shown), "T", "new T()", "held.show()");
  }

  /** With consent the edit does lose the key, which shows that the refusal was needed. */
  private static void assertNeedsConsent(Deploys deploys, String source, String consent) {
    assertThat(deploys.read("show", "[]")).isEqualTo("true");
    String obstacles = deploys.deploy(source).toString();
    assertThat(deploys.read("show", "[]")).as("the answer without consent").isEqualTo("true");
    assertThat(obstacles).contains("--drop " + consent);
    assertThat(deploys.deploy(source, consent)).isEmpty();
    assertThat(deploys.read("show", "[]")).isEqualTo("false");
  }
}
