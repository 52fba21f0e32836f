package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class ControllerChangeDetectorTest {
  private static final int SELF = 0;

  private final ControllerChangeDetector controllerChanges = new ControllerChangeDetector(SELF);

  @Test
  void thePredecessorIsNamedOnceAndOnlyWhenThisNodeCanAct() {
    assertThat(controllerChanges.observe(OptionalInt.of(2), false)).isEmpty();
    assertThat(controllerChanges.observe(OptionalInt.empty(), false)).isEmpty();
    assertThat(controllerChanges.observe(OptionalInt.of(SELF), false)).isEmpty();
    assertThat(controllerChanges.observe(OptionalInt.of(SELF), true)).hasValue(2);
    assertThat(controllerChanges.observe(OptionalInt.of(SELF), true)).isEmpty();
  }

  @Test
  void aNodeThatFollowsItselfNamesNobody() {
    assertThat(controllerChanges.observe(OptionalInt.of(SELF), true)).isEmpty();
    assertThat(controllerChanges.observe(OptionalInt.empty(), false)).isEmpty();
    assertThat(controllerChanges.observe(OptionalInt.of(SELF), true)).isEmpty();
  }
}
