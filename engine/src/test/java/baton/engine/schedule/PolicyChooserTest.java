package baton.engine.schedule;

import static baton.engine.schedule.Policy.HUDDLE_EARLY;
import static baton.engine.schedule.Policy.REPAIR_ALONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PolicyChooserTest {
  private static final int COUNT = 1_000;

  private final PolicyChooser chooser =
      new PolicyChooser(List.of(HUDDLE_EARLY, REPAIR_ALONE), 256, 4);

  @Test
  void triesALoserAgainOnceTheTrafficIsLighter() {
    run(2_000, 100, 100);
    run(40, 10, 5);

    assertThat(choose().first()).isEqualTo(REPAIR_ALONE);
  }

  @Test
  void givesUpRepairWithinTheBatchInWhichItRunsAway() {
    run(20, 10, 5);
    PolicyChooser.Choice choice = choose();

    assertThat(choice.policyAfter(5, 5 * COUNT)).isEqualTo(REPAIR_ALONE);
    assertThat(choice.policyAfter(20, 20 * COUNT)).isEqualTo(HUDDLE_EARLY);
    chooser.learn(COUNT, 30, 30 * COUNT, true);
    assertThat(choose().first()).isEqualTo(HUDDLE_EARLY);
  }

  @Test
  void triesAnotherPolicyOnOnlyASmallPartOfALargeBatch() {
    run(16, 10, 100);

    int count = chooser.pick(100 * COUNT);

    assertThat(chooser.choice(count).first()).isEqualTo(REPAIR_ALONE);
    assertThat(count).isLessThan(5 * COUNT);
  }

  @Test
  void aSuccessorKeepsTheFavouriteAndMakesNoTrialWhileItsBacklogLasts() {
    run(20, 10, 5);
    PolicyChooser successor = new PolicyChooser(List.of(HUDDLE_EARLY, REPAIR_ALONE), 256, 3);
    successor.resume(chooser.lessons());

    for (int i = 0; i < 100; i++) {
      assertThat(successor.choice(successor.pick(COUNT)).first()).isEqualTo(REPAIR_ALONE);
      successor.learn(COUNT, 5, 5 * COUNT, false);
    }
  }

  private PolicyChooser.Choice choose() {
    return chooser.choice(chooser.pick(COUNT));
  }

  private void run(int prefixCount, int huddleRounds, int repairRounds) {
    for (int i = 0; i < prefixCount; i++) {
      boolean huddles = choose().first() != REPAIR_ALONE;
      int rounds = huddles ? huddleRounds : repairRounds;
      chooser.learn(COUNT, rounds, (long) rounds * COUNT, huddles);
    }
  }
}
