package baton.server.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BusyPollTest {
  private static final long MILLI = 1_000_000;

  @Test
  void longWorkEarnsItsMultipleAndShortWorkTakesNoneAway() {
    BusyPoll busyPoll = new BusyPoll(5, 0);
    busyPoll.worked(0, 4 * MILLI);
    busyPoll.worked(5 * MILLI, 6 * MILLI);
    assertThat(busyPoll.lastsAt(23 * MILLI)).isTrue();
    assertThat(busyPoll.lastsAt(24 * MILLI)).isFalse();
  }

  @Test
  void aLightLoadEarnsNone() {
    BusyPoll busyPoll = new BusyPoll(5, 0);
    busyPoll.worked(0, MILLI / 2);
    assertThat(busyPoll.lastsAt(MILLI / 2)).isFalse();
  }

  @Test
  void aLongStallEarnsNoLongBusyPoll() {
    BusyPoll busyPoll = new BusyPoll(5, 0);
    busyPoll.worked(0, 10_000 * MILLI);
    assertThat(busyPoll.lastsAt(10_050 * MILLI)).isFalse();
  }

  @Test
  void itCanBeTurnedOff() {
    BusyPoll busyPoll = new BusyPoll(0, 0);
    busyPoll.worked(0, 4 * MILLI);
    assertThat(busyPoll.lastsAt(4 * MILLI)).isFalse();
  }
}
