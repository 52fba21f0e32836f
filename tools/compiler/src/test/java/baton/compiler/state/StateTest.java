package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.steps.Limits;
import baton.steps.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StateTest {
  private static final Program PROGRAM =
      OneWorker.compile(
          """
          public class Main {
            static Shelf shelf() { return Entity.get(Shelf.class, "s"); }
            @Workflow public static void open() { new Shelf("s"); }
            @Workflow public static int read() { return shelf().read().size(); }
            @Workflow public static void spin(int turns) { shelf().spin(turns); }
            @Workflow public static int change(int how, int size) { return shelf().change(how, size); }
            @Workflow public static int visit(int count) { return shelf().visit(count); }
            @Workflow public static boolean knows() { Link first = shelf().first(); return shelf().knows(first); }
            @Workflow public static int early() { Early made = new Early("e"); made.names().add("b"); return made.names().size(); }
            @Workflow public static void hoard() { shelf().hoard(); }
            @Workflow public static int pass(int size) { return shelf().length(new long[size]); }
            @Workflow public static int give(List<List<String>> rows) { shelf().keep(rows); return shelf().extend(); }
            @Workflow public static int lend(List<List<String>> rows) { shelf().keep(rows); return shelf().extend() + rows.size(); }
          }
          class Early extends Entity {
            Object names;
            Early(String key) { names = new ArrayList<>(List.of("a")); super(key); }
            List<String> names() { return (List<String>) Optional.of(0).map(unused -> names).get(); }
          }
          class Link { Link next; String text; }
          class Shelf extends Entity {
            int count;
            int[] slots = new int[1000];
            Object anything;
            Link links = new Link();
            List<String> names = new ArrayList<>();
            Map<Integer, long[]> blocks = new TreeMap<>();
            StringBuilder log = new StringBuilder();
            Shelf(String key) { super(key); }

            List<String> read() {
              int[] scratch = new int[4];
              Link link = new Link();
              link.text = "" + scratch[0]++;
              List<String> copy = new ArrayList<>(names);
              copy.add(link.text);
              count = count + 0;
              return copy;
            }

            void spin(int turns) {
              for (int i = 0; i < turns; i++) { count++; slots[i % 1000]++; links.text = null; }
            }

            int change(int how, int size) {
              switch (how) {
                case 0 -> names.add(count + "x".repeat(size));
                case 1 -> blocks.put(size % 5, new long[size / 8]);
                case 2 -> { Link link = new Link(); link.next = links; links = link; link.text = count + "y".repeat(size); }
                case 3 -> log.repeat('z', size);
                case 4 -> { if (!names.isEmpty()) names.removeFirst(); }
                case 5 -> links = links.next == null ? links : links.next;
                default -> log.setLength(log.length() / 2);
              }
              return count++;
            }

            Set<Link> seen = new HashSet<>();
            int visit(int count) { for (int i = 0; i < count; i++) seen.add(new Link()); return seen.size(); }
            Link first() { return seen.iterator().next(); }
            boolean knows(Link link) { return seen.contains(link) && !seen.contains(new Link()); }
            void hoard() { Object[] box = {names.iterator()}; anything = box[0]; }
            int length(long[] values) { return values.length; }
            void keep(Object rows) { anything = rows; }
            int extend() { List<String> row = ((List<List<String>>) anything).getFirst(); row.add("more"); return row.size(); }
          }
          """);

  private final OneWorker worker = new OneWorker(PROGRAM, Map.of());

  @BeforeEach
  void open() {
    worker.run("open", "[]");
  }

  private static Limits valuesUpTo(int bytes) {
    return new Limits(100, 100, 1_000_000, 1 << 24, bytes);
  }

  @Test
  void aCallThatChangesOnlyItsOwnNewObjectsJournalsNothing() {
    assertThat(worker.run("read", "[]")).isEqualTo("1");
    assertThat(worker.entries).isZero();
  }

  @Test
  void aLongLoopMakesFewEntries() {
    worker.run("spin", "[1]");
    assertThat(worker.entries).isEqualTo(2);
    worker.run("spin", "[5000000]");
    assertThat(worker.entries).isLessThan(300);
  }

  @Test
  void theSizeLimitStrikesAlikeWhetherOrNotStateIsDecodedInBetween() {
    OneWorker decoding = new OneWorker(PROGRAM, worker.store());
    worker.limits = valuesUpTo(20_000);
    decoding.limits = worker.limits;
    Random random = new Random(1);
    List<String> replies = new ArrayList<>();
    for (int i = 0; i < 2_000; i++) {
      String arguments = "[" + random.nextInt(7) + "," + random.nextInt(3_000) + "]";
      replies.add(worker.run("change", arguments));
      assertThat(decoding.run("change", arguments)).isEqualTo(replies.getLast());
      assertThat(decoding.store().get("Shelf/s").length).isLessThan(20_500);
    }
    assertThat(replies)
        .filteredOn(reply -> reply.contains("LimitExceeded"))
        .hasSizeBetween(50, 1_000);
    assertThat(worker.store().get("Shelf/s")).isEqualTo(decoding.store().get("Shelf/s"));
  }

  @Test
  void objectsWithNoEqualsOfTheirOwnAreFoundByTheirCopies() {
    assertThat(worker.run("visit", "[200000]")).isEqualTo("200000");
    assertThat(worker.run("knows", "[]")).isEqualTo("true");
    worker.store();
    assertThat(worker.run("knows", "[]")).isEqualTo("true");
  }

  @Test
  void aFieldSetBeforeTheEntityExistsIsStillItsOwn() {
    assertThat(worker.run("early", "[]")).contains("baton.Unsupported");
  }

  @Test
  void aValueOverTheLimitCannotPass() {
    worker.limits = valuesUpTo(20_000);
    assertThat(worker.run("pass", "[2000]")).isEqualTo("2000");
    assertThat(worker.run("pass", "[3000]")).contains("baton.LimitExceeded");
  }

  @Test
  void whatCannotBeStoredAbortsAtOnce() {
    byte[] before = worker.store().get("Shelf/s");
    assertThat(worker.run("hoard", "[]")).contains("baton.Unsupported").contains("Shelf/s");
    assertThat(worker.store().get("Shelf/s")).isEqualTo(before);
  }

  @Test
  void anArgumentMovesOnlyIfTheCallerHasLetGoOfIt() {
    assertThat(worker.run("give", "[[[\"a\"]]]")).isEqualTo("2");
    assertThat(worker.run("lend", "[[[\"a\"]]]")).contains("baton.Unsupported");
  }
}
