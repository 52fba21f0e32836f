package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Run;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RunPollerTest {
  static final class Count extends Run<Long> {
    Count(String key) {
      super(key);
    }

    @Override
    protected Long run() {
      return 0L;
    }
  }

  private static final Count RUN = Entities.named(Count.class, "..");

  @Test
  void aWaitOutlastsFailuresAndAnswersThatComeEarly() throws Exception {
    try (FakeWorker worker = new FakeWorker();
        BatonClient client = BatonClient.connect(worker.url())) {
      worker.script.add(new FakeWorker.Scripted(502, "<html>"));
      worker.script.add(new FakeWorker.Scripted(200, "{\"state\":\"waiting\",\"asOf\":1}"));
      worker.script.add(new FakeWorker.Scripted(200, "{\"state\":\"do"));
      worker.script.add(
          new FakeWorker.Scripted(200, "{\"state\":\"done\",\"result\":7,\"asOf\":2}"));

      RunState<Long> state = client.awaitEnd(RUN, Duration.ofSeconds(Long.MAX_VALUE));

      assertThat(state.result()).isEqualTo(7L);
      assertThat(state.asOf()).isEqualTo(2);
      assertThat(worker.watched).isEqualTo("/v1/runs/Count/?key=..&wait=10.0");
    }
  }

  @Test
  void itGivesUpAtTheClientsDeadline() throws Exception {
    try (FakeWorker worker = new FakeWorker();
        BatonClient client =
            new BatonClient(
                ClientSettings.of(List.of(worker.url())).withDeadline(Duration.ofMillis(200)))) {
      assertThatThrownBy(() -> client.stateOf(RUN)).isInstanceOf(Unreachable.class);
    }
  }
}
