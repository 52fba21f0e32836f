package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RenewableClientTest {
  private final LogAddresses addresses = new LogAddresses("a:1");
  private final CompletableFuture<Duration> grace = new CompletableFuture<>();
  private long nowMillis;
  private final RenewableClient<Object> clients =
      new RenewableClient<>(
          addresses, () -> nowMillis, Object::new, (_, given) -> grace.complete(given));

  @Test
  void aMoveRenewsTheClientAndLetsItsCallsEnd() {
    Object first = clients.get();
    addresses.learn(List.of(new Node(0, "a", 1)));
    assertThat(clients.get()).isSameAs(first);

    addresses.learn(List.of(new Node(0, "b", 1)));
    assertThat(clients.get()).isNotSameAs(first);
    assertThat(grace.join()).isPositive();
  }

  @Test
  void aClientThatIsSlowToConnectGetsTheTimeInTheEnd() {
    long neededMillis = 5 * RenewableClient.FAILING_MILLIS;
    Object current = clients.get();
    for (long madeMillis = 0; nowMillis - madeMillis < neededMillis; nowMillis += 1_000) {
      assertThat(nowMillis).isLessThan(10 * neededMillis);
      clients.failed();
      if (!clients.isCurrent(current)) {
        current = clients.get();
        madeMillis = nowMillis;
      }
    }
  }

  @Test
  void soDoFailuresThatNoSuccessInterrupts() {
    Object first = clients.get();
    clients.failed();
    nowMillis += RenewableClient.FAILING_MILLIS;
    clients.succeeded();
    clients.failed();
    assertThat(clients.get()).isSameAs(first);

    nowMillis += RenewableClient.FAILING_MILLIS;
    clients.failed();
    assertThat(clients.get()).isNotSameAs(first);
  }
}
