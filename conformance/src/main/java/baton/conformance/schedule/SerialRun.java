package baton.conformance.schedule;

import baton.engine.batch.Batch;
import baton.engine.batch.Reply;
import baton.engine.batch.Reply.Status;
import baton.steps.Limits;
import baton.testkit.Testkit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.LongStream;

/** What a log must give: the uncompiled classes, one request at a time, once for each ID. */
public final class SerialRun {
  /** The log's time and seed change this often, wherever the batches happen to end. */
  private static final int SPAN_LENGTH = 37;

  private record Expected(Status status, long position, baton.testkit.Reply outcome) {}

  private final Scenario scenario;
  private final Testkit oracle;
  private final List<Expected> expected = new ArrayList<>();

  public SerialRun(Scenario scenario) {
    this.scenario = scenario;
    oracle = scenario.forms().plain().newTestkit();
    Map<String, Integer> firstUses = new HashMap<>();
    for (Scenario.Request request : scenario.requests()) {
      int position = expected.size();
      Integer first = firstUses.get(request.id());
      if (first == null && request.call() == null) {
        expected.add(new Expected(Status.UNKNOWN, position, null));
      } else if (first == null) {
        firstUses.put(request.id(), position);
        expected.add(run(request, position));
      } else if (request.call() == null || request.equals(scenario.requests().get(first))) {
        expected.add(expected.get(first));
      } else {
        expected.add(new Expected(Status.CONFLICT, position, null));
      }
    }
  }

  /** A request's position is its index in the scenario. */
  public static Batch batchOf(long from, long to) {
    List<Batch.Span> spans =
        LongStream.rangeClosed(from / SPAN_LENGTH, (to - 1) / SPAN_LENGTH)
            .mapToObj(n -> new Batch.Span(Math.max(from, n * SPAN_LENGTH), 1000 * n, n, ~n))
            .toList();
    return new Batch(spans, to, Limits.DEFAULT, Set.of());
  }

  public SortedMap<String, String> state() {
    return oracle.state();
  }

  public void check(int position, Reply actual) {
    Expected wanted = expected.get(position);
    baton.testkit.Reply outcome =
        baton.testkit.Reply.of(actual.status() == Status.COMMITTED, actual.body());
    boolean agrees =
        actual.status() == wanted.status
            && actual.position() == wanted.position
            && actual.timeMillis() == wanted.position / SPAN_LENGTH * 1000
            && (wanted.outcome == null || wanted.outcome.agreesWith(outcome));
    if (!agrees) {
      throw new AssertionError(
          "position %d, %s%n  expected %s%n  but was  %s"
              .formatted(
                  position,
                  scenario.requests().get(position),
                  wanted,
                  Arrays.asList(actual.status(), actual.position(), outcome)));
    }
  }

  private Expected run(Scenario.Request request, int position) {
    baton.testkit.Reply outcome =
        oracle.run(
            request.id(), batchOf(position, position + 1L).factsAt(position), request.call());
    return new Expected(outcome.committed() ? Status.COMMITTED : Status.ABORTED, position, outcome);
  }
}
