package baton.benchmarks.bench;

import static org.assertj.core.api.Assertions.assertThat;

import baton.benchmarks.bench.LoadSchedule.Stage;
import baton.benchmarks.report.BenchSettings;
import baton.benchmarks.report.BenchSettings.Opening;
import baton.workloads.DriverShare;
import baton.workloads.WorkloadSize;
import baton.workloads.profiles.Profile;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoadScheduleTest {
  @Test
  void aLaterLowRateDoesNotSlowTheWarmUp() {
    assertThat(schedule(null, null).warmUps())
        .extracting(Stage::rate)
        .containsExactly(1_000, 3_000);
  }

  @Test
  void onlyTheOpeningHasNoLeadIn() {
    List<Stage> runs = schedule(null, new Opening(Opening.After.DEPLOY, 120, true)).runs();

    assertThat(runs).extracting(Stage::leadInSeconds).containsExactly(0, 2, 2);
    assertThat(runs).extracting(Stage::seconds).containsExactly(60, 10, 10);
  }

  @Test
  void onlyARunThatFollowsAFaultIsWarmedAgain() {
    LoadSchedule schedule = schedule("none,noise:log@5,none", null);

    assertThat(schedule.warmUpsBefore(1)).isEmpty();
    assertThat(schedule.warmUpsBefore(2)).isNotEmpty();
  }

  private static LoadSchedule schedule(String fault, Opening opening) {
    var driver = new BenchSettings.Driver(1, 100, 20, 0, false, false, true);
    return new LoadSchedule(
        new BenchSettings(
            Profile.CHECKOUT,
            1,
            0.001,
            WorkloadSize.USUAL,
            List.of(3_000, 9_000, 100),
            List.of(60, 10),
            10,
            100,
            fault,
            opening,
            1,
            driver),
        DriverShare.WHOLE);
  }
}
