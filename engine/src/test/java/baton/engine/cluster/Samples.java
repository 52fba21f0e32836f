package baton.engine.cluster;

import baton.engine.batch.Batch;
import baton.engine.cluster.control.Code;
import baton.engine.cluster.control.Manifest;
import baton.engine.cluster.control.Roster;
import baton.engine.cluster.format.Receipt;
import baton.engine.cluster.layout.Planner;
import baton.engine.cluster.port.Member;
import baton.steps.Limits;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Plausible records. */
final class Samples {
  static final Receipt RECEIPT = new Receipt(3, List.of(7L, 8L), 1_000_000, 42);
  static final Code CODE = new Code(RECEIPT, "abc", 0);

  private Samples() {}

  static Member member(int number) {
    return new Member("worker-" + number, "host-" + number, "", number);
  }

  static List<Member> members(int count) {
    return IntStream.range(0, count).mapToObj(Samples::member).toList();
  }

  static Roster roster(long generation, int workerCount) {
    return new Roster(
        generation, Planner.afterFailure(Optional.empty(), members(workerCount)), CODE);
  }

  static Manifest manifest(long from, long to) {
    return new Manifest(
        new Batch(from, 1_000, 1, 2, Limits.DEFAULT), to, List.of(RECEIPT), 77, 4_000);
  }
}
