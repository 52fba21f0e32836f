package baton.engine.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.control.Quarantine;
import baton.engine.cluster.port.Crash;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private Quarantine quarantine = Quarantine.EMPTY;

  @Test
  void oneLossOfSeveralWorkersIsOneCrashHoweverOftenItIsReported() {
    crash(7, "a");
    crash(7, "a");
    crash(7, "b", "a");

    assertThat(held()).isEmpty();
  }

  @Test
  void aLongRequestThatRanBesideAKillerIsCleared() {
    crash(7, "killer", "long");
    crash(8, "killer", "long");
    crash(9, "killer", "long");
    crash(10, "long");

    assertThat(held()).containsExactly("killer");
  }

  @Test
  void aKillerIsFoundBesideWhateverElseWasRunning() {
    crash(7, "a", "killer");
    crash(8, "b", "killer");

    assertThat(held()).containsExactly("killer");
  }

  @Test
  void aReleasedRequestStartsAfresh() {
    crash(7, "a");
    crash(8, "a");
    quarantine = quarantine.without("a", 9);

    crash(5, "a"); // Reported late.
    crash(6, "a");

    crash(9, "a");
    assertThat(held()).isEmpty();
    crash(10, "a");
    assertThat(held()).containsExactly("a");
  }

  @Test
  void theOldestMakeWay() {
    for (int i = 0; i < 1_000; i++) {
      crash(3 * i, "innocent" + i);
      crash(3 * i + 1, "killer" + i);
      crash(3 * i + 2, "killer" + i);
    }

    assertThat(held()).hasSize(256).endsWith("killer999");
    assertThat(quarantine.unexplained()).hasSizeLessThanOrEqualTo(16);
  }

  private void crash(long generation, String... requestIds) {
    List<Crash.Suspect> suspects =
        Stream.of(requestIds).map(id -> new Crash.Suspect(id, "A.b")).toList();
    quarantine = quarantine.after(new Crash(generation, suspects));
  }

  private List<String> held() {
    return quarantine.requests().stream().map(Crash.Suspect::requestId).toList();
  }
}
