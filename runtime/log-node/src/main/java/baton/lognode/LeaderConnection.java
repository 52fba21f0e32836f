package baton.lognode;

import baton.server.kafka.ListenerCheck;
import baton.server.kafka.ResponseLimit;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import kafka.server.BlockingSend;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.server.network.BrokerEndPoint;

/**
 * A follower's connection to a leader. A request fails once no byte has come for a while, however
 * long it has taken in all. Kafka's own limit is on the total, and drops what has arrived, so a
 * follower on a slow link would fetch the same megabytes for ever.
 */
final class LeaderConnection implements BlockingSend {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(250);

  private static final ScheduledExecutorService CHECKS =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("fetch-progress").daemon().factory());

  private final Function<Metrics, BlockingSend> connect;
  private final Metrics metrics = ResponseLimit.applyTo(ListenerCheck.addTo(new Metrics()));
  private final Future<?> checks;

  /** Silence is counted in checks, so that a pause of this process is none. */
  private final long maxSilentChecks;

  private BlockingSend sender;
  private boolean isWaiting;
  private boolean isAbandoned;
  private boolean isClosing;
  private double receivedBytes;
  private int silentChecks;

  /**
   * @param connect makes Kafka's own sender, which counts the bytes that it receives in the metrics
   */
  LeaderConnection(int silenceMillis, Function<Metrics, BlockingSend> connect) {
    this.connect = connect;
    sender = connect.apply(metrics);
    long millis = CHECK_PERIOD.toMillis();
    maxSilentChecks = Math.ceilDiv(silenceMillis, millis);
    checks = CHECKS.scheduleWithFixedDelay(this::check, millis, millis, TimeUnit.MILLISECONDS);
  }

  @Override
  public ClientResponse sendRequest(AbstractRequest.Builder<? extends AbstractRequest> request) {
    try {
      return beginRequest().sendRequest(request);
    } finally {
      endRequest();
    }
  }

  private synchronized BlockingSend beginRequest() {
    if (isAbandoned && !isClosing) {
      sender.close();
      sender = connect.apply(metrics);
      isAbandoned = false;
    }
    isWaiting = true;
    silentChecks = 0;
    return sender;
  }

  private synchronized void endRequest() {
    isWaiting = false;
  }

  /**
   * Kafka's sender can be woken only by closing it for good, so the next request gets a new one.
   */
  private synchronized void check() {
    if (!isWaiting || isAbandoned) {
      return;
    }
    double total =
        metrics.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("incoming-byte-total"))
            .mapToDouble(metric -> (Double) metric.metricValue())
            .sum();
    silentChecks = total == receivedBytes ? silentChecks + 1 : 0;
    receivedBytes = total;
    if (silentChecks > maxSilentChecks) {
      isAbandoned = true;
      sender.initiateClose();
    }
  }

  @Override
  public synchronized BrokerEndPoint brokerEndPoint() {
    return sender.brokerEndPoint();
  }

  @Override
  public synchronized void initiateClose() {
    isClosing = true;
    sender.initiateClose();
  }

  @Override
  public synchronized void close() {
    checks.cancel(false);
    sender.close();
    metrics.close();
  }
}
