package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.Caller;
import baton.client.BatonClient;
import baton.client.Call;
import baton.client.ClientSettings;
import baton.client.Entities;
import baton.client.Rejected;
import baton.client.RunState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import runs.Rating;

/** The Java client asks for a run's state. */
@Timeout(300)
class ClientRunsTest {
  @TempDir private Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itGivesTheWaitAndThenTheTypedResult(boolean isCompiled) throws Exception {
    Testkit testkit = testkit(isCompiled);
    try (TestServer server = testkit.serve();
        BatonClient client = BatonClient.connect(server.url())) {
      Rating rating = client.call(Call.of(Rating::open).withId("a/b &=+?"));

      RunState<List<Rating.Mark>> waiting = client.awaitEnd(rating, Duration.ofMillis(50));
      assertThat(waiting.stage()).isEqualTo(RunState.Stage.WAITING);
      assertThat(waiting.waitingAt()).isEqualTo("rating");
      assertThatThrownBy(waiting::result).isInstanceOf(IllegalStateException.class);

      client.call(Call.ofVoid(Rating::rate, rating, 4));
      testkit.wake("Rating/" + rating.key(), testkit.time());
      assertThat(client.awaitEnd(rating, Duration.ofDays(1)).result())
          .containsExactly(new Rating.Mark(4));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUserSeesOnlyTheirOwnRun(boolean isCompiled) throws Exception {
    try (TestServer server = testkit(isCompiled).serve();
        BatonClient ada = clientOf("ada", server);
        BatonClient bob = clientOf("bob", server)) {
      Rating byKey = ada.call(Call.of(Rating::open).withId("mine"));
      Rating byId = Entities.named(Rating.class, "mine");

      assertThat(ada.stateOf(byId).waitingAt()).isEqualTo("rating");
      assertThatThrownBy(() -> bob.stateOf(byId)).isInstanceOf(Rejected.class);
      assertThatThrownBy(() -> bob.stateOf(byKey)).isInstanceOf(Rejected.class);
    }
  }

  private static BatonClient clientOf(String subject, TestServer server) {
    return new BatonClient(
        ClientSettings.of(List.of(server.url())).withToken(server.tokenOf(Caller.named(subject))));
  }

  private Testkit testkit(boolean isCompiled) throws IOException {
    Path copies = Files.createDirectory(folder.resolve("runs"));
    try (Stream<Path> classes = Files.list(Path.of("target/test-classes/runs"))) {
      for (Path file : classes.toList()) {
        Files.copy(file, copies.resolve(file.getFileName()));
      }
    }
    return isCompiled ? Testkit.compiled(folder) : Testkit.plain(folder);
  }
}
