package baton;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RunTest {
  private record Question() implements Effect<String> {}

  /** Uncompiled, a wait may be anywhere on the run's thread. */
  private static final class Script extends Run<String> {
    private final Function<Script, String> body;

    Script(String key, Function<Script, String> body) {
      super(key);
      this.body = body;
      start();
    }

    @Override
    protected String run() {
      return body.apply(this);
    }
  }

  private final World world = World.reset();

  @Test
  void timeWakesRunsInTheOrderOfTheirDeadlines() {
    List<String> woken = new ArrayList<>();
    for (int seconds : List.of(3, 1, 9, 2)) {
      new Script(
          "s" + seconds,
          run -> {
            run.sleep("nap", Duration.ofSeconds(seconds));
            woken.add(run.key() + " at " + Request.time().getEpochSecond());
            return null;
          });
    }

    world.advanceTo(Instant.ofEpochSecond(5));

    assertThat(woken).containsExactly("s1 at 1", "s2 at 2", "s3 at 3");
  }

  @Test
  void anAnswerEndsAWaitAtTheNextAdvance() {
    Script script = new Script("s", run -> run.await("reply", run.ask(new Question())));

    world.answer(new Question(), "yes");
    assertThat(script.waitingAt()).isEqualTo("reply");
    world.advanceTo(Instant.EPOCH);

    assertThat(script.result()).contains("yes");
  }

  @Test
  void aRunThatOnlyYieldsDoesNotStarveAnother() {
    Script[] worker = new Script[1];
    Script poller =
        new Script(
            "poller",
            run -> {
              do {
                run.sleep("poll", Duration.ZERO);
              } while (worker[0].result().isEmpty());
              return "saw it";
            });
    worker[0] =
        new Script(
            "worker",
            run -> {
              run.sleep("work", Duration.ZERO);
              return "done";
            });

    world.advanceTo(Instant.EPOCH);

    assertThat(poller.result()).contains("saw it");
  }

  @Test
  void theExceptionOfAStretchReachesTheTest() {
    new Script(
        "s",
        run -> {
          run.sleep("nap", Duration.ZERO);
          throw new ArithmeticException("in a later stretch");
        });

    assertThatThrownBy(() -> world.advanceTo(Instant.EPOCH)).hasMessage("in a later stretch");
  }

  @Test
  void aWaitOutsideTheRunsOwnMethodIsUnsupported() {
    Script ended = new Script("s", run -> "done");

    assertThatThrownBy(() -> ended.sleep("nap", Duration.ZERO)).isInstanceOf(Unsupported.class);
  }
}
