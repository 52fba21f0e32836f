package baton.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class AcceptTimesTest {
  private static final Duration LONG = Duration.ofMinutes(5);

  private final EmbeddedChannel listener = new EmbeddedChannel(new AcceptTimes());

  @Test
  void theOldestConnectionMakesWayAlthoughItsThreadTookItUpLate() throws IOException {
    var limits = new HttpLimits(1, 2, 1 << 20, LONG, LONG);
    var pipeline =
        new HttpServer.Pipeline(
            new HttpSettings(
                HttpSettings.loopback(0).address(), Tokens.NONE, Optional.empty(), limits),
            new EchoBackend(),
            new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
            Runnable::run);
    EmbeddedChannel old = accept();
    EmbeddedChannel newcomer = accept();

    newcomer.pipeline().addLast(pipeline);
    old.pipeline().addLast(pipeline);
    accept().pipeline().addLast(pipeline);
    old.runPendingTasks();
    newcomer.runPendingTasks();

    assertThat(newcomer.isOpen()).isTrue();
    assertThat(old.isOpen()).isFalse();
  }

  private EmbeddedChannel accept() {
    long nanos = System.nanoTime();
    while (System.nanoTime() == nanos) {
      Thread.onSpinWait(); // No two may have the same time, however coarse the clock is.
    }
    listener.writeInbound(new EmbeddedChannel());
    return listener.readInbound();
  }
}
