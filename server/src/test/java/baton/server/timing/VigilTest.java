package baton.server.timing;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VigilTest {
  private static final long MILLI = 1_000_000;

  @Test
  void longWorkEarnsItsMultipleAndShortWorkTakesNoneAway() {
    Vigil vigil = new Vigil(5, 0);
    vigil.worked(0, 4 * MILLI);
    vigil.worked(5 * MILLI, 6 * MILLI);
    assertThat(vigil.lastsAt(23 * MILLI)).isTrue();
    assertThat(vigil.lastsAt(24 * MILLI)).isFalse();
  }

  @Test
  void aLightLoadEarnsNone() {
    Vigil vigil = new Vigil(5, 0);
    vigil.worked(0, MILLI / 2);
    assertThat(vigil.lastsAt(MILLI / 2)).isFalse();
  }

  @Test
  void aLongStallEarnsNoLongVigil() {
    Vigil vigil = new Vigil(5, 0);
    vigil.worked(0, 10_000 * MILLI);
    assertThat(vigil.lastsAt(10_050 * MILLI)).isFalse();
  }

  @Test
  void itCanBeTurnedOff() {
    Vigil vigil = new Vigil(0, 0);
    vigil.worked(0, 4 * MILLI);
    assertThat(vigil.lastsAt(4 * MILLI)).isFalse();
  }
}
