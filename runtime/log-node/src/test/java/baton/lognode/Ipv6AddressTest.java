package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;

import baton.server.net.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class Ipv6AddressTest {
  @Test
  void anIpv6LiteralDoesNotPassForAGuardedListener() {
    List<Address> nodes =
        Stream.of("[::1]:9100", "[::1]:9103", "[::1]:9106").map(Address::parse).toList();

    assertThat(new LogNodeSettings(nodes, 0, Path.of("log"), new Properties()).mayRestrictAccess())
        .isFalse();
  }
}
