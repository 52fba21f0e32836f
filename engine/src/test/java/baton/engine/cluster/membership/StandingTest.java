package baton.engine.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.Effects;
import baton.engine.cluster.port.Notice;
import baton.engine.cluster.port.Ports;
import baton.engine.cluster.port.Settings;
import baton.engine.cluster.support.Environment;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class StandingTest {
  private long nanos;
  private final Effects clock =
      (Effects)
          Proxy.newProxyInstance(
              Effects.class.getClassLoader(), new Class<?>[] {Effects.class}, (_, _, _) -> nanos);
  private final Environment environment =
      new Environment(null, new Settings(), new Ports(clock, null, null, null));
  private final Standing standing = new Standing(environment);

  @Test
  void aSlowWorkerThatIsCalledBackEarlyDoesNotStayOutLongerForIt() {
    long firstPenalty = dismissAsSlow();
    for (int i = 0; i < 2; i++) {
      pass(firstPenalty / 2);
      standing.admitted();
      assertThat(dismissAsSlow()).isEqualTo(firstPenalty);
    }
  }

  @Test
  void aWorkerThatIsStillSlowAfterItsFullWaitStaysOutFourTimesAsLong() {
    long firstPenalty = dismissAsSlow();
    pass(firstPenalty);
    standing.admitted();
    assertThat(dismissAsSlow()).isEqualTo(4 * firstPenalty);
  }

  /** Returns how long it must then stay out. */
  private long dismissAsSlow() {
    standing.dismissed(Notice.DISMISSED_AS_SLOW);
    standing.exited();
    return standing.penaltyMillis();
  }

  private void pass(long millis) {
    for (long end = environment.now() + millis; environment.now() < end; environment.tick()) {
      nanos += Settings.TICK_MILLIS * 1_000_000L;
    }
  }
}
