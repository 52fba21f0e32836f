package baton.compiler.state;

import static baton.compiler.state.KeyChangesTest.holding;
import static baton.compiler.state.KeyChangesTest.opened;
import static baton.compiler.state.StoredValuesTest.assertAccepted;
import static baton.compiler.state.StoredValuesTest.edited;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A deploy keeps the order of values that something other than a sorted collection relies on. */
class EscapedOrdersTest {
  private static final String CLASSES =
      """
      record K(long n) implements Comparable<K> {
        long rank() { return n; }
        public int compareTo(K k) { return Long.compare(rank(), k.rank()); }
      }
      """;

  private static final String TREE =
      """
      record Tree<E>(Comparator<E> by, E value, Tree<E> left) {
        boolean has(E e) { int sign = by.compare(e, value); return sign == 0 || (sign < 0 && left != null && left.has(e)); }
      }
      static <E> Tree<E> tree(Comparator<E> by, E low, E high) { return new Tree<>(by, high, new Tree<>(by, low, null)); }
      """;

  private static final String THREE = "List.of(new K(1), new K(2), new K(3))";
  private static final String FLIP = "return n; => return -n;";

  @ParameterizedTest(name = "{1}: {3}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | List<K> | new ArrayList<>(THREE) | Collections.binarySearch(held, new K(1))
          `` | K[] | THREE.toArray(new K[0]) | Arrays.binarySearch(held, new K(1))
          record Span(K low, K high) {} | Span | new Span(new K(1), new K(3)) | held.low().compareTo(new K(2)) < 0
          record Span<C extends Comparable<C>>(C low, C high) { boolean has(C c) { return low.compareTo(c) < 0; } } | Span<K> | new Span<>(new K(1), new K(3)) | held.has(new K(2))
          TREE | Tree<K> | tree(Comparator.naturalOrder(), new K(1), new K(2)) | held.has(new K(1))
          """)
  void storedValuesMustCompareAsBefore(String more, String type, String value, String shown) {
    String source =
        holding(CLASSES + more.replace("TREE", TREE), type, value.replace("THREE", THREE), shown);
    Deploys deploys = opened(source);

    assertThat(deploys.deploy(edited(source, FLIP)))
        .singleElement()
        .asString()
        .contains("Item/a", "no longer in the same order", ".compareTo");
    assertAccepted(deploys, edited(source, "return n; => return 2 * n;"));
  }

  /** No code shows that such a tree is stored, so the state may hold no comparator to try. */
  @Test
  void aComparatorInATreeThatAHelperMakesIsKnownByItsCode() {
    String source =
        holding(
            CLASSES + TREE + "record V(K k) {}",
            "Tree<V>",
            "tree(Comparator.comparing(v -> v.k().rank()), new V(new K(1)), new V(new K(2)))",
            "List.of(held.has(new V(new K(1))), held.has(new V(new K(2))), held.has(new V(new K(3))))");
    String sameOrder = edited(source, "return n; => return 2 * n;");
    Deploys deploys = opened(source);

    for (String edit : List.of(edited(source, FLIP), sameOrder)) {
      assertThat(deploys.deploy(edit))
          .singleElement()
          .asString()
          .contains("--drop Main.Item.binarySearch");
    }
    assertAccepted(deploys, sameOrder, "Main.Item.binarySearch");
    assertThat(deploys.read("show", "[]")).contains("[true, true, false]");
    assertThat(deploys.deploy(edited(source, FLIP)))
        .as("the flag covers one deploy only")
        .singleElement()
        .asString()
        .contains("--drop Main.Item.binarySearch");
  }

  @Test
  void soMustThoseOfAnEnumOrOfSeveralClasses() {
    String source =
        holding(
            """
            enum T { A, B }
            interface Part extends Comparable<Part> { int size(); default int compareTo(Part p) { return size() - p.size(); } }
            record Small() implements Part { public int size() { return 1; } }
            record Large() implements Part { public int size() { return 2; } }
            """,
            "List<T> tiers = List.of(T.A, T.B); List<Part>",
            "List.of(new Small(), new Large())",
            "Collections.binarySearch(tiers, T.A) + Collections.binarySearch(held, new Small())");
    Deploys deploys = opened(source);

    assertThat(deploys.deploy(edited(source, "{ A, B => { B, A")).toString())
        .contains("--drop Main.T.compareTo");
    assertThat(deploys.deploy(edited(source, "return 1 => return 3")).toString())
        .contains("--drop Main.Part.compareTo");
    assertAccepted(deploys, edited(source, "{ A, B => { A, C, B && return 1 => return 0"));
  }

  @ParameterizedTest(name = "{1}: {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          `` | Comparator.comparing(K::rank) | return n; => return -n;
          `` | Comparator.comparing(K::rank) | K::rank) => K::rank).reversed()
          `` | (a, b) -> Long.compare(a.n(), b.n()) | a.n(), b.n() => b.n(), a.n()
          Comparator<K> by = Comparator.comparing(K::rank); | by | return n; => return -n;
          `` | BY | return n; => return -n;
          `` | BY | Long(K::rank) => Long(K::rank).reversed()
          `` | held.isEmpty() ? null : BY | return n; => return -n;
          `` | held.size() > 0 ? BY : null | return n; => return -n;
          `` | order() | return BY => return BY.reversed()
          """)
  void aComparatorThatIsNotStoredIsKnownByItsCode(String before, String order, String edit) {
    String declarations =
        """
        record K(long n) { long rank() { return n; } public String toString() { return "k"; } }
        static final Comparator<K> BY = Comparator.comparingLong(K::rank);
        static Comparator<K> order() { return BY; }
        static int placeIn(List<K> held) { /**/ %s return Collections.binarySearch(held, new K(1), %s); }
        """;
    String source =
        holding(declarations.formatted(before, order), "List<K>", THREE, "placeIn(held)");
    Deploys deploys = opened(source);
    String harmless = "/**/ => Runnable other = () -> {}; && \"k\" => \"key\"";

    assertThat(deploys.deploy(edited(source, edit)).toString()).contains("Main.binarySearch");
    assertAccepted(deploys, edited(source, harmless));
    assertThat(deploys.deploy(edited(source, edit), "Main.binarySearch")).isEmpty();
  }

  /** Kotlin's search is called like this. */
  @Test
  void soIsOneThatIsNotTheLastArgument() {
    String search =
        "static <T> int binarySearch$default(List<T> all, T key, Comparator<T> by, int from) { return from + all.indexOf(key); }";
    String shown = "binarySearch$default(held, new K(1), Comparator.comparing(k -> 7), 0)";
    String source = holding(CLASSES + search, "List<K>", THREE, shown);
    Deploys deploys = opened(source);

    assertThat(deploys.deploy(edited(source, "k -> 7 => k -> 8")).toString())
        .contains("Main.Item.binarySearch");
    assertAccepted(deploys, edited(source, "7), 0) => 7), held.size() - 3)"));
  }

  @Test
  void valuesOfDifferentEntitiesMustCompareAsBefore() {
    String left =
        "static class Left extends Entity { final K k = new K(1); Left(String key) { super(key); } }";
    String source =
        holding(
            CLASSES + left, "K own = new K(2); Left", "new Left(\"l\")", "held.k.compareTo(own)");
    Deploys deploys = opened(source);

    assertThat(deploys.deploy(edited(source, FLIP)).toString())
        .contains("another entity", "--drop Main.K.compareTo");
    assertAccepted(deploys, edited(source, "return n; => return 2 * n;"));
  }

  @Test
  void tooManyValuesToTryBarOnlyAnEditToTheirOrder() {
    String many =
        """
        record M(String s) implements Comparable<M>, LongSupplier {
          public long getAsLong() { return 77; }
          public int compareTo(M m) { return s.compareTo(m.s); }
        }
        static class Box extends Entity { final M m; Box(String key) { super(key); m = new M(key + "x".repeat(500_000)); } }
        @Workflow public static void box(String key) { new Box(key); }
        """;
    String source = holding(many, "M", "new M(\"\")", "held.compareTo(held)");
    Deploys deploys = opened(source);
    for (int key = 0; key < 70; key++) {
      assertThat(deploys.write("box", "[\"" + key + "\"]")).isEqualTo("null");
    }

    assertThat(deploys.deploy(edited(source, "s.compareTo(m => 2 * s.compareTo(m")).toString())
        .contains("too many", "--drop Main.M.compareTo");
    assertAccepted(deploys, edited(source, "77 => 78"));
  }

  @Test
  void aSearchThatArrivesWithTheNewOrderCounts() {
    String source = holding(CLASSES, "List<K>", THREE, "held.size()");
    String searching = "held.size() => Collections.binarySearch(held, new K(1))";

    assertThat(opened(source).deploy(edited(source, FLIP + " && " + searching))).isNotEmpty();
  }

  @Test
  void aDeployThatNamesTheClassMayChangeItsOrder() {
    String source = holding(CLASSES, "List<K>", THREE, "held.get(0).compareTo(new K(1))");

    assertAccepted(opened(source), edited(source, FLIP), "Main.K.compareTo");
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          THREE             | held.stream().sorted().count() + new TreeSet<>(held).size()
          THREE             | Collections.max(held) != null && "a".compareTo("b") < 0
          THREE             | held.stream().sorted(new ByNature<>()).count()
          List.of(new K(1)) | Collections.binarySearch(held, new K(1))
          """)
  void anOrderIsFreeIfItHasNotEscapedOrNoTwoValuesLieTogether(String value, String shown) {
    String comparator =
        "static class ByNature<T> implements Comparator<T> { public int compare(T a, T b) { return ((Comparable<T>) a).compareTo(b); } }";
    String source = holding(CLASSES + comparator, "List<K>", value.replace("THREE", THREE), shown);

    assertAccepted(opened(source), edited(source, FLIP));
  }
}
