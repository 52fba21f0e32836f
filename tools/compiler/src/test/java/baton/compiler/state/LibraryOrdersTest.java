package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.Compiler;
import baton.compiler.application.ApplicationReader;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A deploy keeps the order of a stored collection that a dependency sorts. */
class LibraryOrdersTest {
  private static final String LIBRARY =
      """
      package lib;
      import java.util.*;
      import java.util.function.*;
      public class Lib {
        public static class Rank implements Function<Long, Long> {
          public Long apply(Long n) { return n + 1; }
        }
        public abstract static class Order implements Comparator<Long> {
          public abstract int compare(Long a, Long b);
          public static Order ranked() { return new Ranked(); }
          public static Order flat() { return new Flat(); }
        }
        static class Ranked extends Order {
          public int compare(Long a, Long b) { return Long.compare(new Rank().apply(a), new Rank().apply(b)); }
        }
        static class Flat extends Order { public int compare(Long a, Long b) { return 0; } }
        public static class Span<C> {
          final C low, high;
          public Span(C low, C high) { this.low = low; this.high = high; }
          public boolean has(C c) { return ((Comparable<C>) low).compareTo(c) < 0; }
        }
        public static class Ranges<C extends Comparable<C>> {
          final List<Span<C>> spans;
          public Ranges(C low, C high) { spans = List.of(new Span<>(low, high)); }
          public boolean has(C c) { return spans.get(0).has(c); }
        }
        public static class Sorted extends AbstractCollection<Long> {
          final List<Long> all = new ArrayList<>();
          final Order order = Order.ranked();
          public boolean add(Long n) { all.add(n); all.sort(order); return true; }
          public Iterator<Long> iterator() { return all.iterator(); }
          public int size() { return all.size(); }
        }
      }
      """;

  private static final String APPLICATION =
      """
      package shop;
      import baton.*;
      import java.util.*;
      import lib.Lib.*;
      public class Main {
        @Workflow public static void open() { new Item("a"); }
        /**/
        static class Item extends Entity {
          final Collection<Long> held = %s;
          Item(String key) { super(key); held.add(1L); held.add(2L); }
        }
      }
      """;

  @TempDir Path folder;

  /** The last two are like Guava's {@code Ordering.natural()} and {@code ImmutableSortedSet}. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "new TreeSet<>(Comparator.comparing(new Rank()))",
        "new TreeSet<>(Order.ranked())",
        "new Sorted()"
      })
  void aNewOrderIsRefusedAndAnotherUseOfTheLibraryIsNot(String collection) {
    String source = APPLICATION.formatted(collection);
    String grown =
        source.replace(
            "/**/", "@Workflow public static int sign() { return Order.flat().compare(1L, 2L); }");
    Deploys deploys = new Deploys(jarOf(source, LIBRARY));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");

    List<String> obstacles = deploys.deploy(() -> jarOf(source, LIBRARY.replace("n + 1", "-n")));

    assertThat(String.join("\n", obstacles)).contains("how it compares");
    assertThat(deploys.deploy(() -> jarOf(grown, LIBRARY))).isEmpty();
  }

  /** These are like Guava's {@code Range} and {@code ImmutableRangeSet}, and are no collections. */
  @ParameterizedTest
  @ValueSource(strings = {"Span", "Ranges"})
  void soIsANewOrderForValuesThatItKeepsSortedFromOutside(String holder) {
    String source =
        APPLICATION
            .formatted(
                "new ArrayList<>(); %s<K> ranges = new %1$s<>(new K(1), new K(3)); boolean has() { return ranges.has(new K(2)); }"
                    .formatted(holder))
            .replace(
                "/**/",
                "record K(int n) implements Comparable<K> { public int compareTo(K k) { return n - k.n; } }");
    Deploys deploys = new Deploys(jarOf(source, LIBRARY));
    assertThat(deploys.write("open", "[]")).isEqualTo("null");

    assertThat(
            deploys.deploy(() -> jarOf(source.replace("n - k.n", "k.n - n"), LIBRARY)).toString())
        .contains("--drop Main.K.compareTo");
    assertThat(deploys.deploy(() -> jarOf(source.replace("n - k.n", "2 * (n - k.n)"), LIBRARY)))
        .isEmpty();
  }

  private byte[] jarOf(String source, String library) {
    return jarOf(folder, source, library);
  }

  /** Compiles {@code Main} in that folder, with {@code Lib} as a dependency. */
  static byte[] jarOf(Path folder, String source, String library) {
    try {
      Path main = Files.writeString(folder.resolve("Main.java"), source);
      Path classes = folder.resolve("lib" + library.hashCode());
      if (!Files.exists(classes)) {
        Path lib = Files.writeString(folder.resolve("Lib.java"), library);
        ToolProvider javac = ToolProvider.findFirst("javac").orElseThrow();
        assertThat(javac.run(System.out, System.err, "-proc:none", "-d", "" + classes, "" + lib))
            .isZero();
      }
      return Compiler.compile(ApplicationReader.read(Path.of(main + File.pathSeparator + classes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
