package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.scheduler.common.SchedulerCounter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricHelpTest {
  @Test
  void everyCounterOfTheSchedulerHasItsOwnText() {
    assertThat(Stream.of(SchedulerCounter.values()).map(SchedulerCounter::metricName))
        .noneMatch(name -> MetricHelp.of(name).equals("This worker's " + name.replace('_', ' ')));
  }
}
