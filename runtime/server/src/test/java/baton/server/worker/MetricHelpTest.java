package baton.server.worker;

import static org.assertj.core.api.Assertions.assertThat;

import baton.engine.async.common.AsyncCounter;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MetricHelpTest {
  @Test
  void everyCounterOfTheSchedulerHasItsOwnText() {
    assertThat(Stream.of(AsyncCounter.values()).map(AsyncCounter::metricName))
        .noneMatch(name -> MetricHelp.of(name).equals("This worker's " + name.replace('_', ' ')));
  }
}
