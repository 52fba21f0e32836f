package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.io.File;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedLibrariesTest {
  /** Guava's containers keep their contents in transient fields. */
  private static final String SOURCE =
      """
      import baton.Entity;
      import baton.Workflow;
      import com.google.common.collect.*;
      import java.util.*;

      public class Shelf extends Entity {
        record Line(int cents) {}

        static final ImmutableMap<String, Integer> RATES = ImmutableMap.of("x", 1, "y", 2);

        final List<Line> a = ImmutableList.of(new Line(1), new Line(2));
        final Set<String> b = ImmutableSortedSet.of("y", "x");
        final Map<String, Integer> c = RATES;
        final Map<String, Integer> d = HashBiMap.create(RATES);
        final Multiset<String> e = LinkedHashMultiset.create(List.of("x", "x"));
        final Multimap<String, Integer> f = ArrayListMultimap.create();
        final Multimap<String, Integer> g = ImmutableSetMultimap.of("x", 1, "x", 2);
        final Table<String, String, Integer> h = ImmutableTable.of("row", "column", 3);
        final Map<String, Integer> i = ImmutableMap.of("p", 1, "q", 2);
        final RangeSet<Integer> j = ImmutableRangeSet.of(Range.closed(17, 19));

        Shelf(String key) {
          super(key);
          f.put("x", 1);
        }

        @Workflow
        public static void open() {
          new Shelf("a");
        }
      }
      """;

  @Test
  void guavasContainersShowTheirContentsAndNoField(@TempDir Path folder) throws Exception {
    Files.writeString(folder.resolve("Shelf.java"), SOURCE);
    URL guava = ImmutableList.class.getProtectionDomain().getCodeSource().getLocation();
    CompiledTestkit testkit =
        (CompiledTestkit)
            Testkit.compiled(Path.of(folder + File.pathSeparator + Path.of(guava.toURI())));
    testkit.run(Call.of("Shelf", "open")).result();

    assertThat(testkit.exported("Shelf/a"))
        .containsIgnoringWhitespaces(
            """
            {"a": [{"cents": 1}, {"cents": 2}], "b": ["x", "y"], "c": {"x": 1, "y": 2},
             "d": {"x": 1, "y": 2}, "e": ["x", "x"], "f": {"x": [1]}, "g": {"x": [1, 2]},
             "h": {"row": {"column": 3}}, "i": {"p": 1, "q": 2}, "j": [{""")
        .contains("17", "19")
        .doesNotContain("$partial");
  }
}
