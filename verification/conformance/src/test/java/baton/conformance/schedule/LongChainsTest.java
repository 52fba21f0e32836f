package baton.conformance.schedule;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.compiler.application.ApplicationReader;
import baton.engine.batch.Submission;
import baton.engine.cluster.settings.Settings;
import baton.simulator.cluster.FleetSimulation;
import baton.testkit.Call;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that follow more references than a host has room to chase, in simulated time. */
@Tag("campaign")
class LongChainsTest {
  private static final PlainAndCompiled PAGES =
      PlainAndCompiled.of(
          ApplicationReader.fromSources(
              """
              import baton.*;
              public class Page extends Entity {
                private final Page earlier;
                private int views;
                Page(String key, Page earlier) { super(key); this.earlier = earlier; }
                static String key(int book, int n) { return Integer.toHexString((book << 20 | n) * 0x9E3779B1) + "p"; }
                Page earlier() { return earlier; }
                String view(int bytes) { return ++views + " ".repeat(bytes); }
                @Workflow public static void append(int book, int from, int to) {
                  Page last = from == 0 ? null : get(Page.class, key(book, from - 1));
                  for (int n = from; n < to; n++) last = new Page(key(book, n), last);
                }
                @Workflow public static int count(int book, int last, int turns, int bytes) {
                  int count = 0;
                  for (Page page = get(Page.class, key(book, last)); page != null; page = page.earlier()) {
                    byte[] scratch = new byte[bytes];
                    for (int turn = 0; turn < turns; turn++) scratch[0]++;
                    count++;
                  }
                  return count;
                }
                @Workflow public static int tabulate(int bytes) { byte[] table = new byte[bytes]; return count(0, 29, 0, 0) + table[0]; }
                @Workflow public static String statement(int last) { return Request.time() + " " + count(0, last, 0, 0); }
                @Workflow public static String show(int n, int bytes) { return get(Page.class, key(1, n)).view(bytes); }
              }
              """));
  private static final int LENGTH = 6_000;
  private static final int APPENDED_AT_ONCE = 500;

  private FleetSimulation fleet =
      new FleetSimulation(
          1, PAGES.program(), Settings.DEFAULT.with("cacheBytes", 4 << 20), 3, MILLI / 4);
  private int requestCount;

  @ParameterizedTest
  @CsvSource({"1, 0, 0", "1, 1000, 1", "1, 0, 10000", "6, 0, 0"})
  void aChaseGoesOnFromWhereItWas(int bookCount, int turnsForAPage, int bytesForAPage) {
    IntStream.range(0, bookCount).forEach(this::write);

    FleetSimulation.Measured run =
        run(
            bookCount,
            book -> Call.of("Page", "count", book, LENGTH - 1, turnsForAPage, bytesForAPage));

    assertThat(run.replies()).allMatch(reply -> new String(reply.body(), UTF_8).equals("6000"));
    assertThat(run.counters().get("struck_for_missing_object")).isLessThan(1_000L * bookCount);
  }

  /** Several such chases would fill a small heap. */
  @ParameterizedTest
  @CsvSource({"10000000, true", "30000000, false"})
  void aChaseKeepsNoStepThatAllocatedMoreThanTheBudget(int bytes, boolean isChased) {
    Settings small = Settings.DEFAULT.with("budgetBytes", 16 << 20);
    fleet = new FleetSimulation(1, PAGES.program(), small, 3, MILLI / 4);
    write(0);

    FleetSimulation.Measured run = run(1, _ -> Call.of("Page", "tabulate", bytes));

    assertThat(run.replies()).allMatch(reply -> new String(reply.body(), UTF_8).equals("30"));
    assertThat(run.counters().getOrDefault("chased_links", 0L) > 0).isEqualTo(isChased);
  }

  /** One page is busy, so its host makes the replies. Requests among many pages stand. */
  @ParameterizedTest
  @ValueSource(ints = {1, LENGTH})
  void largeRepliesGoOnWhileAChainKeepsItsPosition(int shownCount) {
    write(0);
    write(1);

    FleetSimulation.Measured run =
        run(
            10_000,
            n ->
                n == 0
                    ? Call.of("Page", "statement", LENGTH - 1)
                    : Call.of("Page", "show", n % shownCount, 16_000));

    assertThat(run.counters().get("leases_ended")).isPositive();
    assertThat(
            IntStream.range(1, 10_000)
                .mapToLong(n -> run.answeredMicros()[n] - run.sentMicros()[n])
                .max()
                .orElseThrow())
        .isLessThan(SECOND / 4);
  }

  /** Afterwards the hosts have given the pages back. */
  private void write(int book) {
    for (int from = 0; from < LENGTH; from += APPENDED_AT_ONCE) {
      Call call = Call.of("Page", "append", book, from, from + APPENDED_AT_ONCE);
      run(1, _ -> call);
    }
    fleet.idle(15 * SECOND);
  }

  private FleetSimulation.Measured run(int count, IntFunction<Call> calls) {
    List<Submission.Call> submissions =
        IntStream.range(0, count)
            .mapToObj(n -> PAGES.submission("r" + requestCount++, calls.apply(n)))
            .toList();
    return fleet.run(submissions, 1_000, 1);
  }
}
