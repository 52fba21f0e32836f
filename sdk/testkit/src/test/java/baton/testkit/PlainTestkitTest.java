package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import baton.compiler.application.ApplicationReader;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlainTestkitTest {
  private static final PlainApplication SHELVES =
      new PlainApplication(
          ApplicationReader.fromSources(
              """
              import baton.*;
              import java.util.*;

              public class Shelf extends Entity {
                static class Item { int count; Item next; }
                public record Summary(Shelf shelf, Entity any, Optional<String> note, double ratio) {}

                final List<Item> items = new ArrayList<>();
                final Map<String, Item> byName = new TreeMap<>();
                final List<Item> readOnly = Collections.unmodifiableList(items);
                final BitSet bits = new BitSet();
                long[] totals = new long[2];

                Shelf(String key) { super(key); }

                @Workflow public static void open(String key) { new Shelf(key); }

                @Workflow public int stock(List<String> names, boolean fail) {
                  for (String name : names) {
                    Item item = byName.computeIfAbsent(name, _ -> new Item());
                    item.count++;
                    item.next = item;
                    items.add(item);
                    bits.set(items.size());
                    totals[1]++;
                  }
                  if (fail) {
                    totals = null;
                    new Shelf("spare");
                    throw new IllegalStateException("no");
                  }
                  return readOnly.getFirst().count;
                }

                @Workflow public Summary summary(Shelf other) {
                  return new Summary(other, this, Optional.empty(), 0.0 / 0);
                }

                @Workflow public static String facts() { return Request.id() + " " + Request.time(); }
              }
              """));

  private final Testkit testkit = SHELVES.newTestkit();

  @Test
  void anAbortIsUndoneInAnEntityThatStoresViews() {
    String source =
        """
        import java.util.*;
        public class Queue extends baton.Entity {
          final List<Integer> all = new ArrayList<>(List.of(1, 2, 3));
          final List<Integer> front = all.subList(0, 2);
          final List<Integer> backing = new ArrayList<>(List.of(1, 2, 3));
          final Object[] both = {backing.subList(0, 2), backing};
          final Map<String, Integer> counts = new TreeMap<>(Map.of("tea", 1));
          final Object[] views = {counts.entrySet(), counts.values(), counts.keySet()};
          final Object[] viewFirst = {null, new TreeMap<>(counts)};
          Queue(String key) { super(key); viewFirst[0] = ((Map<?, ?>) viewFirst[1]).entrySet(); }
          @baton.Workflow public static void open() { new Queue("q"); }
          @baton.Workflow public void fail() {
            front.add(9);
            ((List<?>) both[0]).clear();
            counts.put("milk", 2);
            ((Map<?, ?>) viewFirst[1]).clear();
            throw new IllegalStateException("no");
          }
        }
        """;
    Testkit queues = new PlainApplication(ApplicationReader.fromSources(source)).newTestkit();
    queues.run(Call.of("Queue", "open"));
    var before = queues.state();
    assertThat(queues.run(Call.on("Queue", "q", "fail")).committed()).isFalse();
    assertThat(queues.state()).isEqualTo(before);
  }

  @Test
  void undoingAnAbortLeavesNothingOfTheCodeThatRefillingRuns() {
    String source =
        """
        import java.util.*;
        public class Book extends baton.Entity {
          public static class Bid extends baton.Entity {
            int looks;
            Bid(String key) { super(key); }
            int price() { looks++; return key().length(); }
          }
          static class Recent extends LinkedHashMap<String, Integer> {
            int puts;
            @Override public Integer put(String key, Integer value) { puts++; return super.put(key, value); }
            @Override protected boolean removeEldestEntry(Map.Entry<String, Integer> eldest) { return eldest.getValue() < 0; }
          }
          final Queue<Bid> bids = new PriorityQueue<>(Comparator.comparingInt(Bid::price));
          final Recent recent = new Recent();
          Book(String key) {
            super(key);
            bids.addAll(List.of(new Bid("a"), new Bid("bb"), new Bid("ccc")));
            recent.put("a", 1);
            recent.replace("a", -1);
          }
          @baton.Workflow public static void open() { new Book("b"); }
          @baton.Workflow public void fail() { bids.clear(); recent.clear(); throw new IllegalStateException("no"); }
        }
        """;
    Testkit books = new PlainApplication(ApplicationReader.fromSources(source)).newTestkit();
    books.run(Call.of("Book", "open"));
    var before = books.state();

    assertThat(books.run(Call.on("Book", "b", "fail")).committed()).isFalse();

    assertThat(books.state()).isEqualTo(before);
  }

  @Test
  void aStoredSubListIsValidAfterAnAbortThatChangedItsList() {
    String source =
        """
        import java.util.*;
        public class Queue extends baton.Entity {
          final List<Integer> all = new ArrayList<>(List.of(1, 2, 3));
          final List<Integer> front = all.subList(0, 2);
          final String origin = baton.Request.id() + baton.Request.random().nextLong();
          Queue(String key) { super(key); }
          @baton.Workflow public static void open() { new Queue("q"); }
          @baton.Workflow public void raise() { all.set(0, all.get(0) + 10); }
          @baton.Workflow public void fail() { all.add(4); throw new IllegalStateException("no"); }
          @baton.Workflow public String front() { return front.toString(); }
        }
        """;
    Testkit queues = new PlainApplication(ApplicationReader.fromSources(source)).newTestkit();
    queues.run(Call.of("Queue", "open"));
    for (String expected : List.of("[11, 2]", "[21, 2]")) {
      queues.run(Call.on("Queue", "q", "raise"));
      var before = queues.state();

      assertThat(queues.run(Call.on("Queue", "q", "fail")).committed()).isFalse();

      assertThat(queues.run(Call.on("Queue", "q", "front")).result().asText()).isEqualTo(expected);
      assertThat(queues.state()).isEqualTo(before);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          new TreeMap<>(Map.of(1, 1, 2, 2)).keySet()                     | kept.remove(1) + "" + kept
          new TreeMap<>(Map.of(1, 1, 2, 2)).values()                     | kept.remove(1) + "" + kept
          new LinkedHashSet<>(new TreeSet<>(Set.of(1, 2, 3))).reversed() | kept.remove(1) + "" + kept
          new TreeSet<>(new Counter())                                   | kept.comparator().compare(0, 0)
          new Counter().andThen(count -> count)                          | kept.apply(0)
          """)
  void anAbortLeavesNoTraceInWhatTheJdkHides(String value, String use) {
    String source =
        """
        import java.util.*;
        import java.util.function.*;
        public class Shelf extends baton.Entity {
          static class Counter implements Comparator<Integer>, Function<Integer, Integer> {
            int count;
            public int compare(Integer a, Integer b) { return ++count; }
            public Integer apply(Integer unused) { return ++count; }
          }
          final Supplier<Object> use;
          Shelf(String key) { super(key); var kept = %s; use = () -> %s; }
          @baton.Workflow public static void open(String key) { new Shelf(key); }
          @baton.Workflow public String use(boolean fails) { return "" + use.get() + 1 / (fails ? 0 : 1); }
        }
        """;
    Testkit shelves =
        new PlainApplication(ApplicationReader.fromSources(source.formatted(value, use)))
            .newTestkit();
    shelves.run(Call.of("Shelf", "open", "untouched"));
    String expected = shelves.run(Call.on("Shelf", "untouched", "use", false)).result().asText();
    shelves.run(Call.of("Shelf", "open", "s"));

    assertThat(shelves.run(Call.on("Shelf", "s", "use", true)).committed()).isFalse();

    assertThat(shelves.run(Call.on("Shelf", "s", "use", false)).result().asText())
        .isEqualTo(expected);
  }

  @BeforeEach
  void openShelf() {
    testkit.run(Call.of("Shelf", "open", "a")).result();
  }

  private Reply stock(boolean fail, String... names) {
    return testkit.run(Call.on("Shelf", "a", "stock", List.of(names), fail));
  }

  @Test
  void anAbortUndoesEverythingAndKeepsAliases() {
    stock(false, "tea");
    Map<String, String> before = testkit.state();

    Reply aborted = stock(true, "tea", "jam");

    assertThat(aborted).isEqualTo(Reply.aborted("java.lang.IllegalStateException", "no"));
    assertThat(testkit.state()).isEqualTo(before);
    assertThat(stock(false, "tea").result().asInt()).isEqualTo(2);
    assertThat(testkit.state()).isNotEqualTo(before).containsOnlyKeys("Shelf/a");
  }

  @Test
  void stateShowsCyclesAndContents() {
    stock(false, "tea");
    assertThat(testkit.state().get("Shelf/a"))
        .contains("byName=map[\"tea\": Shelf$Item{count=1, next=^1}]", "bits=<{1}>");
  }

  @Test
  void resultsTakeTheContractsForms() {
    assertThat(testkit.run(Call.parse("Shelf/a.summary {\"other\": \"a\"}")).json())
        .isEqualTo("{\"shelf\":\"a\",\"any\":\"Shelf/a\",\"note\":null,\"ratio\":\"NaN\"}");
  }

  @Test
  void aMissingTargetIsReportedBeforeAMissingArgument() {
    assertThat(testkit.run(Call.on("Shelf", "x", "summary", "y")).errorMessage())
        .isEqualTo("Shelf/x");
    assertThat(testkit.run(Call.on("Shelf", "a", "summary", "y")).errorMessage())
        .isEqualTo("Shelf/y");
  }

  @Test
  void aCallWithTooLongAKeyIsRefusedAndOneThatMakesSuchAKeyAborts() {
    String key = "k".repeat(1_025);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> testkit.run(Call.on("Shelf", key, "summary", "a")));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> testkit.run(Call.on("Shelf", "a", "summary", key)));
    assertThat(testkit.run(Call.of("Shelf", "open", key)))
        .isEqualTo(
            Reply.aborted("baton.LimitExceeded", "an entity key of 1025 characters, over 1024"));
    assertThat(stock(false, "tea").committed()).isTrue();
  }

  @Test
  void theIdAndTimeAreChosen() {
    assertThat(
            testkit
                .run("r7", Instant.ofEpochSecond(60), Call.of("Shelf", "facts"))
                .result()
                .asText())
        .isEqualTo("r7 1970-01-01T00:01:00Z");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> testkit.run("r8", Instant.EPOCH, Call.of("Shelf", "facts")));
  }

  @Test
  void onlyWorkflowsCanBeCalled() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> testkit.run(Call.on("Shelf", "a", "key")));
  }

  @Test
  void testkitsShareNothing() {
    assertThat(SHELVES.newTestkit().state()).isEmpty();
  }
}
