package baton.engine.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.cluster.port.LifecycleEvent;
import baton.engine.cluster.port.Platform;
import baton.engine.cluster.settings.Settings;
import baton.engine.cluster.support.WorkerClock;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class MembershipStateTest {
  private long nanos;
  private final Platform platform =
      (Platform)
          Proxy.newProxyInstance(
              Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, _, _) -> nanos);
  private final WorkerClock clock = new WorkerClock(platform);
  private final MembershipState membership = new MembershipState(null, clock);

  @Test
  void aSlowWorkerThatIsCalledBackEarlyDoesNotStayOutLongerForIt() {
    long firstPenalty = dismissAsSlow();
    for (int i = 0; i < 2; i++) {
      pass(firstPenalty / 2);
      membership.admitted();
      assertThat(dismissAsSlow()).isEqualTo(firstPenalty);
    }
  }

  @Test
  void aWorkerThatIsStillSlowAfterItsFullWaitStaysOutFourTimesAsLong() {
    long firstPenalty = dismissAsSlow();
    pass(firstPenalty);
    membership.admitted();
    assertThat(dismissAsSlow()).isEqualTo(4 * firstPenalty);
  }

  /** Returns how long it must then stay out. */
  private long dismissAsSlow() {
    membership.dismissed(LifecycleEvent.DISMISSED_AS_SLOW);
    membership.exited();
    return membership.penaltyMillis();
  }

  private void pass(long millis) {
    for (long end = clock.now() + millis; clock.now() < end; clock.tick()) {
      nanos += Settings.TICK_MILLIS * 1_000_000L;
    }
  }
}
