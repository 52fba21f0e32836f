package baton.server.spans;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.ByteWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TraceContextsTest {
  private static final List<ClusterMember> MEMBERS =
      List.of(new ClusterMember("a", "a", "", 0), new ClusterMember("b", "b", "", 0));
  private static final long TIME = 1_000;
  private static final Map<String, String> FIRST = Map.of("traceparent", "1", "tracestate", "k=v");

  private final TraceContexts owner =
      new TraceContexts(MEMBERS.get(1), () -> MEMBERS, (_, _) -> {});
  private final TraceContexts origin =
      new TraceContexts(MEMBERS.get(0), () -> MEMBERS, (_, frame) -> owner.receive(frame));

  @Test
  void anotherWorkerGetsTheContextOfTheFirstRun() {
    run("another", 6, Map.of("traceparent", "another request"));
    run("id", 7, FIRST);
    run("id", 7, Map.of("traceparent", "a retry"));
    assertThat(owner.of(7, TIME)).isEqualTo(FIRST);
    assertThat(origin.expectsAny()).isFalse();
  }

  @Test
  void aRequestThatTakesThePositionOfALostOneDoesNotGetItsContext() {
    run("lost", 7, FIRST);
    assertThat(owner.of(7, TIME + 1)).isEmpty();
  }

  @Test
  void forgetsTheOldest() {
    for (int position = 0; position <= TraceContexts.MAX_KEPT; position++) {
      run("id-" + position, position, FIRST);
    }
    assertThat(owner.of(0, TIME)).isEmpty();
    assertThat(owner.of(1, TIME)).isEqualTo(FIRST);
  }

  @Test
  void aRunGoesOnInTheTraceOfTheLastRequestThatNamedItButNotForEver() {
    Map<String, String> later = Map.of("traceparent", "later");
    run("sale", 1, FIRST, "other");
    run("payment", 2, later, "sale");
    run("sale", 1, FIRST, "other");

    assertThat(owner.nextStretchOf("other")).isEqualTo(FIRST);
    assertThat(owner.nextStretchOf("unnamed")).isEmpty();
    for (int i = 0; i < TraceContexts.MAX_STRETCHES; i++) {
      assertThat(owner.nextStretchOf("sale")).isEqualTo(later);
    }
    assertThat(owner.nextStretchOf("sale")).isEmpty();
  }

  private void run(String id, long position, Map<String, String> headers) {
    run(id, position, headers, "target");
  }

  private void run(String id, long position, Map<String, String> headers, String target) {
    byte[] call =
        new ByteWriter().writeByte(1).writeString("Sale#pay/0").writeString(target).toByteArray();
    origin.expect(id, headers);
    origin.ran(
        new Submission.Call(id, call),
        new SubmissionReply(SubmissionReply.Status.COMMITTED, position, TIME, new byte[0]));
  }
}
