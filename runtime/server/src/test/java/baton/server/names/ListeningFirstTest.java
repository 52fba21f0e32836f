package baton.server.names;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolver.LookupPolicy;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ListeningFirstTest {
  private static final InetAddress IDLE = InetAddress.ofLiteral("127.0.0.2");
  private static final InetAddress LISTENING = InetAddress.ofLiteral("127.0.0.1");
  private static final LookupPolicy ANY = LookupPolicy.of(LookupPolicy.IPV4);

  private static final class TwoAddresses implements InetAddressResolver {
    @Override
    public Stream<InetAddress> lookupByName(String host, LookupPolicy policy) {
      return Stream.of(IDLE, LISTENING);
    }

    @Override
    public String lookupByAddress(byte[] address) throws UnknownHostException {
      throw new UnknownHostException();
    }
  }

  @Test
  void onlyAHostThatIsToBeCalledIsReordered() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, LISTENING)) {
      var resolver =
          new ListeningFirst(new TwoAddresses(), Map.of("called.test", server.getLocalPort()));

      assertThat(resolver.lookupByName("called.test", ANY)).containsExactly(LISTENING, IDLE);
      assertThat(resolver.lookupByName("other.test", ANY)).containsExactly(IDLE, LISTENING);
    }
  }
}
