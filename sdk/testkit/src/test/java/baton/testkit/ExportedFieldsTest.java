package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.steps.UnreadableState;
import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import kotlin.Unit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportedFieldsTest {
  @Test
  void eachValueKeepsItsClassAndContents(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("Account.java"),
        """
        import java.util.*;

        public class Account extends baton.Entity {
          interface Entry {}
          record Deposit(long cents) implements Entry {}
          enum Closed implements Entry { FOR_GOOD }
          static class Recent extends LinkedHashMap<String, Long> {
            int most = 2;
          }
          static class Lines extends ArrayList<String> {}
          static class Tags extends TreeSet<String> {}
          static class Prices extends TreeMap<String, Long> {}

          List<Entry> a = List.of(new Deposit(5), Closed.FOR_GOOD);
          Map<String, List<Deposit>> b = Map.of("x", List.of(new Deposit(6)));
          Recent c = new Recent();
          List<String> d = new Lines();
          Map<Object, Long> e = new LinkedHashMap<>();
          Tags f = new Tags();
          Prices g = new Prices();
          List<OptionalInt> h = List.of(OptionalInt.of(3), OptionalInt.empty());

          Account(String key) {
            super(key);
            c.put("rent", 7L);
            d.add("half " + (char) 0xD800);
            e.put(1, 1L);
            f.add("new");
            g.put("tea", 3L);
            e.put("1", 2L);
          }

          @baton.Workflow public static void open() { new Account("a"); }
        }
        """);
    CompiledTestkit testkit = (CompiledTestkit) Testkit.compiled(folder);
    testkit.run(Call.of("Account", "open")).result();

    assertThat(testkit.exported("Account/a"))
        .isEqualToIgnoringWhitespace(
            """
            {"a": [{"@type": "Deposit", "cents": 5}, {"@type": "Closed", "name": "FOR_GOOD"}],
             "b": {"x": [{"cents": 6}]},
             "c": {"most": 2, "$contents": {"rent": 7}},
             "d": {"@type": "Lines", "$contents": ["half \\uD800"]},
             "e": [[1, 1], ["1", 2]],
             "f": {"$contents": ["new"]},
             "g": {"$contents": {"tea": 3}},
             "h": [3, null]}""");
  }

  @Test
  void theCollectionsOfKotlinAndForThreadsShowOnlyTheirContents(@TempDir Path folder)
      throws Exception {
    Files.writeString(
        folder.resolve("Till.java"),
        """
        import java.util.*;
        import java.util.concurrent.*;
        import kotlin.collections.*;

        public class Till extends baton.Entity {
          record Line(int cents) {}
          static class Counts extends ConcurrentHashMap<String, Long> { int most = 2; }

          List<Collection<Integer>> a = new ArrayList<>();
          List<Map<String, Line>> b = new ArrayList<>();
          Counts c = new Counts();

          Till(String key) {
            super(key);
            var deque = new kotlin.collections.ArrayDeque<>(List.of(9, 1));
            deque.remove(0);
            deque.add(2);
            Collections.addAll(a, CollectionsKt.emptyList(), SetsKt.emptySet(), deque,
                ArraysKt.asList(new int[] {3}), CollectionsKt.asReversed(deque));
            for (Collection<Integer> each : List.<Collection<Integer>>of(
                CollectionsKt.createListBuilder(), SetsKt.createSetBuilder(),
                new CopyOnWriteArrayList<>(), ConcurrentHashMap.newKeySet(),
                Collections.synchronizedList(new ArrayList<>()))) {
              Collections.addAll(each, 5, 9, 4);
              each.remove(9);
              a.add(each);
            }
            b.add(MapsKt.emptyMap());
            for (Map<String, Line> each : List.<Map<String, Line>>of(
                MapsKt.createMapBuilder(), new ConcurrentHashMap<>(),
                Collections.synchronizedMap(new ConcurrentHashMap<>()),
                MapsKt.withDefaultMutable(new HashMap<String, Line>(), name -> null))) {
              each.put("gone", new Line(9));
              each.put("x", new Line(1));
              each.remove("gone");
              b.add(each);
            }
          }

          @baton.Workflow public static void open() { new Till("a"); }
        }
        """);
    URL kotlin = Unit.class.getProtectionDomain().getCodeSource().getLocation();
    CompiledTestkit testkit =
        (CompiledTestkit)
            Testkit.compiled(Path.of(folder + File.pathSeparator + Path.of(kotlin.toURI())));
    testkit.run(Call.of("Till", "open")).result();

    assertThat(testkit.exported("Till/a"))
        .contains(
            "\"a\":[[],[],[1,2],[3],[2,1]" + ",[5,4]".repeat(5) + "]",
            "\"b\":[{}" + ",{\"x\":{\"cents\":1}}".repeat(4) + "]",
            "\"most\":2");
  }

  @Test
  void aViewOfAListThatHasSinceChangedIsMarkedAndHidesNothingElse(@TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve("Board.java"),
        """
        import java.util.*;

        public class Board extends baton.Entity {
          List<Integer> scores = new ArrayList<>(List.of(9, 8, 7));
          List<Integer> top = scores.subList(0, 2);
          Collection<Integer> shown = Collections.unmodifiableCollection(top.reversed());

          Board(String key) { super(key); scores.add(10); }

          @baton.Workflow public static void open() { new Board("a"); }
        }
        """);
    CompiledTestkit testkit = (CompiledTestkit) Testkit.compiled(folder);
    testkit.run(Call.of("Board", "open")).result();

    assertThat(testkit.exported("Board/a"))
        .contains("\"scores\":[9,8,7,10]", "\"top\":\"$stale\"", "\"shown\":\"$stale\"");
    assertThat(testkit.state()).containsKey("Board/a");
  }

  /** The feed and exports go on after that exception, and after no other. */
  @Test
  void anErrorBehindAViewMakesItsEntityUnreadable(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("Box.java"),
        """
        import java.util.*;

        public class Box extends baton.Entity {
          static class Counted extends AbstractList<Integer> {
            public int size() { return 1; }
            public Integer get(int index) { throw new AssertionError(); }
          }

          List<Integer> items = Collections.unmodifiableList(new Counted());

          Box(String key) { super(key); }

          @baton.Workflow public static void open() { new Box("a"); }
        }
        """);
    CompiledTestkit testkit = (CompiledTestkit) Testkit.compiled(folder);
    testkit.run(Call.of("Box", "open")).result();

    assertThatThrownBy(() -> testkit.exported("Box/a")).isInstanceOf(UnreadableState.class);
  }

  @Test
  void soDoDatesExceptionsAndEnumsOfAnyOpenType(@TempDir Path folder) throws IOException {
    Files.writeString(
        folder.resolve("Job.java"),
        """
        import java.util.*;

        public class Job extends baton.Entity {
          interface Step<T> {}
          enum In implements Step<String> { GO }
          static class Failed extends RuntimeException {
            int code = 3;
            Failed() { super("why", new IllegalStateException("root")); }
          }

          Date a = new Date(1234);
          Failed b = new Failed();
          Step<String> c = In.GO;
          List<?> d = List.of(In.GO, "GO");
          Map<Step<String>, In> e = Map.of(In.GO, In.GO);

          Job(String key) { super(key); }

          @baton.Workflow public static void open() { new Job("a"); }
        }
        """);
    CompiledTestkit testkit = (CompiledTestkit) Testkit.compiled(folder);
    testkit.run(Call.of("Job", "open")).result();

    assertThat(testkit.exported("Job/a"))
        .isEqualToIgnoringWhitespace(
            """
            {"a": "1970-01-01T00:00:01.234Z",
             "b": {"code": 3, "$message": "why",
                   "$cause": {"@type": "IllegalStateException", "$message": "root"}},
             "c": {"@type": "In", "name": "GO"},
             "d": [{"@type": "In", "name": "GO"}, "GO"],
             "e": [[{"@type": "In", "name": "GO"}, "GO"]]}""");
  }

  @Test
  void anInspectionCutsAHugeNumberShort(@TempDir Path sources) throws Exception {
    Files.writeString(
        sources.resolve("Sum.java"),
        """
        public class Sum extends baton.Entity {
          java.math.BigInteger total = java.math.BigInteger.ONE.shiftLeft(20_000);

          Sum(String key) { super(key); }

          @baton.Workflow public static void open() { new Sum("a"); }
        }
        """);
    CompiledTestkit testkit = (CompiledTestkit) Testkit.compiled(sources);
    testkit.run(Call.of("Sum", "open")).result();

    assertThat(testkit.inspected("Sum/a")).isEqualTo("{\"total\":\"…\"}");
    assertThat(testkit.exported("Sum/a")).hasSizeGreaterThan(6_000);
  }
}
