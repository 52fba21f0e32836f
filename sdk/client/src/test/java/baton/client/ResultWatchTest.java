package baton.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ResultWatchTest {
  private static final Call<Integer> READ =
      Call.named("Shelf", "a/b c", "count", ClientJson.MAPPER.valueToTree(List.of("1+1&é")))
          .returning(Integer.class);

  private final FakeWorker worker = new FakeWorker();
  private final BatonClient client = BatonClient.connect(worker.url());

  ResultWatchTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    worker.close();
  }

  @Test
  void newStreamsNeitherRepeatNorGoBackNorGiveHalfAnEvent() throws InterruptedException {
    stream(event(5, "\"result\":1") + ":\n\n" + event(6, "\"result\":9").strip());
    stream(event(4, "\"result\":0"));
    worker.script.add(new FakeWorker.Scripted(502, "<html>"));
    stream(event(6, "\"result\":1"));
    stream(event(7, "\"result\":2"));
    ResultWatch<Integer> watch = client.watch(READ);

    assertThat(List.of(watch.next(), watch.next())).containsExactly(1, 2);
    assertThat(worker.watched)
        .isEqualTo("/v1/watch/Shelf/a%2Fb%20c/count?args=%5B%221%2B1%26%C3%A9%22%5D");
  }

  @Test
  void itOutlastsTheWorkflowsExceptionButNotARejectionOrItsClient() throws InterruptedException {
    stream(event(1, "\"error\":{\"type\":\"baton.NotFound\",\"message\":\"Shelf/a\"}"));
    stream(event(2, "\"result\":2"));
    worker.script.add(
        new FakeWorker.Scripted(
            401, "{\"status\":\"rejected\",\"error\":{\"type\":\"unauthorized\"}}"));
    ResultWatch<Integer> watch = client.watch(READ);

    assertThatThrownBy(watch::next).isInstanceOf(Aborted.class);
    assertThat(watch.next()).isEqualTo(2);
    assertThatThrownBy(watch::next).isInstanceOf(Rejected.class);
    client.close();
    assertThatThrownBy(watch::next).isInstanceOf(CancellationException.class);
  }

  @Test
  void itGivesUpAtTheDeadline() {
    var settings = ClientSettings.of(List.of(worker.url())).withDeadline(Duration.ofMillis(300));
    try (BatonClient impatient = new BatonClient(settings)) {
      assertThatThrownBy(impatient.watch(READ)::next).isInstanceOf(Unreachable.class);
    }
  }

  private void stream(String events) {
    worker.script.add(new FakeWorker.Scripted(200, events));
  }

  private static String event(int position, String outcome) {
    return "data: {\"status\":\"read\",\"asOf\":%d,\"time\":1,%s}\n\n".formatted(position, outcome);
  }
}
