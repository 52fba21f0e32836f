package baton.conformance.schedule;

import baton.conformance.schedule.Scenario.Request;
import baton.testkit.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Copies thaw at the commit while other transactions, even with the same ID, use their entities.
 */
class MovedObjectsTest {
  private static final PlainAndCompiled FREIGHT =
      PlainAndCompiled.resource("schedule/Freight.java");
  private static final List<String> WORKFLOWS =
      List.of("fetchParcel", "fetchCrate", "consult", "scan");

  private static final PlainAndCompiled COPIES = PlainAndCompiled.resource("schedule/Quotes.java");

  static LongStream seeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void soDoThoseOfRequestsThatFillCachesAndPassEntriesThroughCopies(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    int shops = 2 + random.nextInt(6);
    List<String> workflows = List.of("read", "readThenRaise", "take", "relay", "raise", "clear");
    List<Request> requests = new ArrayList<>();
    requests.add(new Request("open", Call.of("Quotes", "open", shops)));
    for (int number = 0; number < 60; number++) {
      String shop = "s" + random.nextInt(shops);
      int first = random.nextInt(workflows.size());
      for (int attempt = random.nextInt(2); attempt >= 0; attempt--) {
        String workflow = workflows.get((first + attempt) % workflows.size());
        requests.add(
            new Request(
                "r" + number, Call.on("Shop", shop, workflow, "s" + random.nextInt(shops))));
      }
    }
    var _ = SchedulerSeededRun.run(new Scenario("quotes", COPIES, requests), seed, null);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void resultsEqualTheSerialRun(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    int depots = 2 + random.nextInt(6);
    List<Request> requests = new ArrayList<>();
    requests.add(new Request("open", Call.of("Freight", "open", depots)));
    for (int number = 0; number < 40; number++) {
      String depot = "d" + random.nextInt(depots);
      int first = random.nextInt(WORKFLOWS.size());
      // Two calls with one ID give the same names to different objects, until they are undone.
      for (int attempt = random.nextInt(2); attempt >= 0; attempt--) {
        String workflow = WORKFLOWS.get((first + attempt) % WORKFLOWS.size());
        Call call = Call.on("Depot", depot, workflow, "d" + random.nextInt(depots));
        requests.add(new Request("r" + number, call));
      }
    }
    var _ = SchedulerSeededRun.run(new Scenario("freight", FREIGHT, requests), seed, null);
  }
}
