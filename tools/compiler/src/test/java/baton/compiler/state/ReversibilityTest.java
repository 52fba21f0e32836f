package baton.compiler.state;

import static org.assertj.core.api.Assertions.assertThat;

import baton.review.Compatibility;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.Review;
import baton.steps.program.Program;
import baton.steps.run.Programs;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A review says whether its deploy can be undone. */
class ReversibilityTest {
  private static final String SHOP =
      """
      public class Main {
        @Workflow public static void open() { new Order("a"); /*open*/ }
        @Workflow public static long count() { return java.util.stream.Stream.of(1).filter(n -> n > 0).count(); }
        /*main*/
      }
      enum State { PAID }
      class Note { String text = "x"; }
      class Order extends Entity {
        State state = State.PAID;
        Note note = new Note();
        int cents;
        Set<Long> sorted;
        Order(String key) { super(key); }
      }
      """;

  private static String warningsOf(String from, String to, String... dropped) {
    byte[] jar = OneWorker.jarOf(SHOP);
    Program program = Programs.load(jar);
    OneWorker worker = new OneWorker(program, Map.of());
    worker.run("open", "[]");
    worker.store();
    Review review =
        Compatibility.review(
            jar,
            OneWorker.jarOf(SHOP.replace(from, to)),
            program.storedKinds(),
            new AcceptedLosses(Set.of(dropped), false));
    assertThat(review.obstacles()).isEmpty();
    return String.join("\n", review.warnings());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          extends Entity | extends Entity implements Deletable | undone. | Deletable
          int cents      | long cents                          | undone. | Order.cents
          PAID }         | PAID, DISPUTED }                    | undone once | State.DISPUTED
          /*main*/       | static class Gift extends Note {} @Workflow public static void give() { Entity.get(Order.class, "a").note = new Gift(); } | undone once | Gift
          /*main*/       | static class Coupon extends Entity { Coupon(String key) { super(key); } } @Workflow public static void issue() { new Coupon("c"); } | undone once | Coupon
          extends Entity { | extends Entity implements Sender { record Mail() implements Effect<Void> {} @Workflow public void mail() { send(new Mail()); } | undone once | Mail
          int cents      | @Renamed("cents") int price         | undone without losing | Order.price
          int cents      | int cents; int tax                  | undone without losing | Order.tax
          """)
  void aChangeThatBarsTheWayBackIsNamed(String from, String to, String heading, String name) {
    assertThat(warningsOf(from, to)).containsSubsequence("This cannot be " + heading, name);
  }

  /** No field names the comparator's type. */
  @Test
  void aNewComparatorThatAConstructorMakesIsNamed() {
    assertThat(warningsOf("sorted;", "sorted = new TreeSet<>((a, b) -> 0);"))
        .contains("would be refused");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "new TreeSet<>((a, b) -> 0); }",
        "new TreeSet<>(Comparator.<Long, Long>comparing(a -> a % 7).reversed()); }",
        "new TreeSet<>(by()); } static Comparator<Long> by() { return (a, b) -> 0; }",
        "of((a, b) -> 0); } static Set<Long> of(Comparator<Long> by) { return new TreeSet<>(by); }",
        "new TreeSet<>(BY); } static final Comparator<Long> BY = Comparator.comparing(a -> -a);",
        "new TreeSet<>(new By()); } record By() implements Comparator<Long> { public int compare(Long a, Long b) { return 0; } }",
        "new TreeMap<Long, Long>(new Comparator<>() { public int compare(Long a, Long b) { return 0; } }).keySet(); }"
      })
  void soIsOneThatIsMadeElsewhere(String rest) {
    assertThat(warningsOf("sorted;", "sorted; @Workflow public void sort() { sorted = " + rest))
        .contains("would be refused");
  }

  @Test
  void aFieldThatAMigrationTakesIsNotLost() {
    assertThat(
            warningsOf(
                "int cents;",
                "long mills; @Migration(2) void up(int cents) { mills = 10L * cents; }"))
        .contains("Order is stored at version 2")
        .doesNotContain("No later deploy");
  }

  @Test
  void aRenamedFieldNeedsOnlyItsNameOnTheWayBack() {
    assertThat(warningsOf("int cents", "@Renamed(\"cents\") int price"))
        .contains("unless cents comes back with @Renamed(\"price\")");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          «¦bonus();»    ~ «¦void bonus() { n++; }»                                           ~ true
          «¦n++;»        ~ ''                                                                 ~ false
          «¦n++;»        ~ «@Migration(value = 2, from = "go", to = "go") void move() {}¦»    ~ true
          """)
  void theWarningComesJustIfTheWayBackIsRefusedOnceARunWaits(
      String body, String members, boolean isRefused) {
    String source =
        """
        public class Main { @Workflow public static void begin(String key) { new Job(key).start(); } }
        class Job extends Run<String> {
          int n;
          Job(String key) { super(key); }
          protected String run() { await("go", () -> n > 0); %s return ""; }
          %s
        }
        """
            .formatted(body, members);
    Deploys deploys = new Deploys(Releases.of(source, 0));
    deploys.write("begin", "[\"a\"]");
    assertThat(deploys.deploy(Releases.of(source, 1))).isEmpty();
    String warnings = String.join("\n", deploys.lastReview().warnings());
    deploys.write("begin", "[\"b\"]");

    assertThat(warnings.contains("This cannot be undone")).isEqualTo(isRefused);

    assertThat(deploys.deploy(Releases.of(source, 0)).isEmpty()).isEqualTo(!isRefused);
  }

  @Test
  void aDropIsForGood() {
    assertThat(warningsOf("int cents;", "", "Order.cents"))
        .containsSubsequence("This cannot be undone", "Order.cents");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          n > 0    | n > 1
          .count() | .sorted((a, b) -> b - a).count()
          /*main*/ | record Total(int cents) {} @Workflow public static Total total() { return new Total(1); }
          """)
  void anEditOfWhatNoFieldCanHoldGetsNoWarning(String from, String to) {
    assertThat(warningsOf(from, to)).isEmpty();
  }
}
