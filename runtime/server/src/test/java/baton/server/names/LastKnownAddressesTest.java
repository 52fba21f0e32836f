package baton.server.names;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class LastKnownAddressesTest {
  private static final String FAILURE = "";

  private final AtomicLong nanos = new AtomicLong();
  private final AtomicInteger questions = new AtomicInteger();
  private volatile CompletableFuture<String> reply;
  private final InetAddressResolver server =
      new InetAddressResolver() {
        @Override
        public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
            throws UnknownHostException {
          questions.incrementAndGet();
          String address = reply.join();
          if (address.equals(FAILURE)) {
            throw new UnknownHostException(host + ": no answer");
          }
          return Stream.of(InetAddress.ofLiteral(address));
        }

        @Override
        public String lookupByAddress(byte[] address) throws UnknownHostException {
          throw new UnknownHostException();
        }
      };
  private LastKnownAddresses resolver =
      new LastKnownAddresses(server, Duration.ofMinutes(5), nanos::get);

  @Test
  void aNameKeepsItsAddressThroughAFailureAndThenFollowsAMove() throws Exception {
    assertThatThrownBy(() -> lookUpWith(FAILURE)).hasMessage("log0.test: no answer");
    assertThat(lookUpWith("192.0.2.1")).isEqualTo("192.0.2.1");
    assertThat(lookUpWith(FAILURE)).isEqualTo("192.0.2.1");
    assertThat(lookUpWith("192.0.2.2")).isEqualTo("192.0.2.2");
  }

  @Test
  void anAddressIsGivenUpADayAfterTheFirstFailureHoweverOldItIs() throws Exception {
    var _ = lookUpWith("192.0.2.1");
    nanos.addAndGet(Duration.ofDays(30).toNanos());
    assertThat(lookUpWith(FAILURE)).isEqualTo("192.0.2.1");
    nanos.addAndGet(LastKnownAddresses.MAX_STALE_TIME.toNanos() - 1);
    assertThat(lookUpWith(FAILURE)).isEqualTo("192.0.2.1");
    nanos.incrementAndGet();

    assertThatThrownBy(() -> lookUpWith(FAILURE)).isInstanceOf(UnknownHostException.class);
  }

  @Test
  void aLookUpThatHangsHoldsUpNobodyAndIsNotRepeated() throws Exception {
    resolver = new LastKnownAddresses(server, Duration.ofMillis(10), nanos::get);
    var _ = lookUpWith("192.0.2.1");
    reply = new CompletableFuture<>();
    for (int i = 0; i < 100; i++) {
      assertThat(lookUp()).isEqualTo("192.0.2.1");
    }
    assertThat(questions.get()).isLessThanOrEqualTo(2);

    reply.complete("192.0.2.2");
    while (!lookUp().equals("192.0.2.2")) {
      Thread.sleep(1);
    }
  }

  @Test
  void anAddressThatOutlastsItsNameIsNotConfirmed() throws Exception {
    assertThat(resolver.confirmed("log0.test")).isEmpty();
    var _ = lookUpWith("192.0.2.1");
    assertThat(resolver.confirmed("log0.test")).contains(only("192.0.2.1"));
    assertThat(lookUpWith(FAILURE)).isEqualTo("192.0.2.1");

    assertThatThrownBy(() -> resolver.confirmed("log0.test")).hasMessage("log0.test: no answer");
  }

  @Test
  void aConfirmationWaitsForASlowLookUp() throws Exception {
    resolver = new LastKnownAddresses(server, Duration.ofMillis(10), nanos::get);
    var _ = lookUpWith("192.0.2.1");
    reply = new CompletableFuture<>();
    assertThat(lookUp()).isEqualTo("192.0.2.1");
    var _ = reply.completeOnTimeout("192.0.2.2", 100, TimeUnit.MILLISECONDS);

    assertThat(resolver.confirmed("log0.test")).contains(only("192.0.2.2"));
  }

  private static List<InetAddress> only(String address) {
    return List.of(InetAddress.ofLiteral(address));
  }

  private String lookUpWith(String address) throws UnknownHostException {
    reply = CompletableFuture.completedFuture(address);
    return lookUp();
  }

  private String lookUp() throws UnknownHostException {
    return resolver
        .lookupByName("log0.test", LookupPolicy.of(LookupPolicy.IPV4))
        .findFirst()
        .orElseThrow()
        .getHostAddress();
  }
}
