package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.batch.Submission;
import baton.engine.batch.SubmissionReply;
import baton.engine.cluster.admission.ReplyListener;
import baton.engine.cluster.port.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When an overloaded worker tells a client that its long post was shed. */
class SheddingTest extends ClusterFixture {
  private static final List<Submission> POST =
      Collections.nCopies(200, new Submission.Lookup("any"));

  private final List<SubmissionReply[]> answers = new ArrayList<>();
  private long client;
  private boolean isAwaited = true;

  /** The first stall makes the worker overloaded, and the second keeps its queue full. */
  @BeforeEach
  void shedAPost() {
    cluster.settings = cluster.settings.with("maxBatchSize", POST.size());
    form(1);
    stallAndFill();
    eventLoop.runFor(4 * SECOND);
    stallAndFill();
    post(answers::add, () -> isAwaited);
    eventLoop.runFor(100 * MILLI);
  }

  @Test
  void itHearsSoOnceAndOnlyAfterAPause() {
    assertThat(answers).isEmpty();
    eventLoop.runFor(2 * SECOND);
    assertThat(answers).hasSize(1);
    assertThat(answers.getFirst()).hasSameSizeAs(POST).containsOnlyNulls();

    eventLoop.runFor(10 * SECOND);
    assertThat(answers).hasSize(1);
  }

  @Test
  void thePostIsLetGoOnceItsConnectionHasClosed() {
    isAwaited = false;
    eventLoop.runFor(1_500 * MILLI);

    assertThat(answers).hasSize(1);
  }

  private void stallAndFill() {
    for (int stream = 0; stream < Streams.COUNT; stream++) {
      cluster.log.takeDown(stream, 3 * SECOND);
    }
    for (int i = 0; i < 8; i++) {
      post(_ -> {}, () -> true);
    }
  }

  private void post(Consumer<SubmissionReply[]> replies, BooleanSupplier awaited) {
    long own = client++;
    cluster
        .processes()
        .getFirst()
        .post(
            worker ->
                worker.submit(
                    own, POST, null, ReplyListener.gathering(POST.size(), replies), awaited));
  }
}
