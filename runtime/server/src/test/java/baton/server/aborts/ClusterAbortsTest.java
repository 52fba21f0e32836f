package baton.server.aborts;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.calls.Errors;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterAbortsTest {
  private static final List<ClusterMember> MEMBERS = List.of(member("a"), member("b"));

  private final Map<String, ClusterAborts> workers = new HashMap<>();
  private final ClusterAborts first = start(MEMBERS.get(0));
  private final ClusterAborts second = start(MEMBERS.get(1));

  @Test
  void joinsTheWorkersAbortsAndListsARetryOnce() {
    abort(first, "Declined", 1);
    abort(second, "Declined", 2);
    abort(second, "Declined", 1);
    abort(second, "Declined", 1);
    abort(second, "Bug", 3);

    List<AbortGroup> groups = first.ask(new AbortFilter("Shop.buy", "Declined")).join().groups();

    assertThat(groups).map(AbortGroup::error).containsExactly("Bug", "Declined");
    assertThat(groups.get(0).requests()).isEmpty();
    assertThat(groups.get(1).count()).isEqualTo(4);
    assertThat(groups.get(1).requests()).map(AbortedRequest::id).containsExactly("r2", "r1");
  }

  @Test
  void aFrequentErrorDoesNotPushOutARareOne() {
    abort(first, "Bug", 0);
    for (int position = 1; position < 1_000; position++) {
      abort(first, "Declined", position);
    }
    assertThat(requestsOf("Bug")).map(AbortedRequest::id).containsExactly("r0");
    assertThat(requestsOf("Declined")).hasSize(RecentAborts.MAX_IN_A_GROUP);
  }

  @Test
  void forgetsTheGroupThatHasBeenQuietLongest() {
    for (int position = 0; position < 1_000; position++) {
      abort(first, position % 2 == 0 ? "Declined" : "Error" + position, position);
    }
    assertThat(first.ask(AbortFilter.NONE).join().groups())
        .hasSize(RecentAborts.MAX_GROUPS)
        .map(AbortGroup::error)
        .contains("Declined", "Error999")
        .doesNotContain("Error1");
  }

  @Test
  void keepsLittleOfALargeCallOrMessage() {
    SubmissionReply reply =
        new SubmissionReply(
            SubmissionReply.Status.ABORTED, 1, 1, Errors.json("Bug", "x".repeat(1 << 20)));
    second.own().add("Shop.buy", new Submission.Call("r1", new byte[1 << 20]), reply);

    AbortedRequest kept = requestsOf("Bug").getFirst();
    assertThat(kept.hasCall()).isFalse();
    assertThat(kept.errorJson()).hasSizeLessThan(2_000);
    assertThat(kept.failure().message()).startsWith("xxx").endsWith("…");
  }

  @Test
  void namesAWorkerThatDoesNotAnswer() {
    abort(first, "Bug", 1);
    workers.remove("b");
    ClusterAborts.Report report = first.ask(AbortFilter.NONE).join();
    assertThat(report.silentWorkers()).containsExactly("b");
    assertThat(report.groups()).hasSize(1);
  }

  @Test
  void admitsThatItKnowsNoOthersBetweenGenerations() {
    ClusterAborts outsider = new ClusterAborts(member("c"), List::of, (_, _) -> {});
    assertThat(outsider.ask(AbortFilter.NONE).join().silentWorkers())
        .containsExactly(ClusterAborts.UNKNOWN_MEMBERS);
  }

  @Test
  void namesReadsApartThoughTheyHaveNoIdAndShareAPosition() {
    SubmissionReply reply =
        new SubmissionReply(SubmissionReply.Status.ABORTED, 1, 1, Errors.json("Bug", null));
    first.own().add("Shop.buy", Submission.Call.read(new byte[] {1}), reply);
    second.own().add("Shop.buy", Submission.Call.read(new byte[] {2}), reply);
    assertThat(requestsOf("Bug")).hasSize(2).allMatch(read -> read.id().startsWith("read-1-"));
  }

  private List<AbortedRequest> requestsOf(String error) {
    return first.ask(new AbortFilter("Shop.buy", error)).join().groups().stream()
        .flatMap(group -> group.requests().stream())
        .toList();
  }

  private static void abort(ClusterAborts worker, String error, long position) {
    SubmissionReply reply =
        new SubmissionReply(
            SubmissionReply.Status.ABORTED, position, position, Errors.json(error, "no"));
    worker.own().add("Shop.buy", new Submission.Call("r" + position, new byte[1]), reply);
  }

  private ClusterAborts start(ClusterMember self) {
    ClusterAborts worker =
        new ClusterAborts(
            self,
            () -> MEMBERS,
            (address, peerMessage) -> {
              if (workers.containsKey(address)) {
                workers.get(address).receive(self.address(), peerMessage);
              }
            });
    workers.put(self.address(), worker);
    return worker;
  }

  private static ClusterMember member(String name) {
    return new ClusterMember(name, name, "", 0);
  }
}
