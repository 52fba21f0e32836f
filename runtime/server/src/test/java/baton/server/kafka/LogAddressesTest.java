package baton.server.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Properties;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class LogAddressesTest {
  private final LogAddresses addresses = new LogAddresses("a:1,b:1,c:1");

  @Test
  void newClientsStartAtTwoOrMoreServers() {
    addresses.reached(List.of("a:1", "c:1"));
    assertThat(addresses.forNewClient()).containsExactly("a:1", "c:1");
    addresses.reached(List.of("a:1"));
    assertThat(addresses.forNewClient()).containsExactly("a:1", "b:1", "c:1");
  }

  @Test
  void aBrokerThatIsDownKeepsItsLastAddress() {
    addresses.learn(List.of(new Node(0, "x", 1), new Node(1, "y", 1), new Node(2, "z", 1)));
    addresses.learn(List.of(new Node(0, "w", 1)));
    assertThat(addresses.current().orElseThrow()).containsExactly("w:1", "y:1", "z:1");
    assertThat(addresses.forNewClient()).contains("a:1", "w:1", "y:1", "z:1").doesNotContain("x:1");
  }

  @Test
  void serversAmongTheOperatorsSettingsAreOnlyABeginningToo() {
    Properties overrides = new Properties();
    overrides.setProperty("bootstrap.servers", "b:1, c:1");
    KafkaSettings settings = new KafkaSettings("a:1", "baton", overrides);
    settings.addresses().learn(List.of(new Node(0, "x", 1)));
    assertThat(settings.forAdmin()).containsEntry("bootstrap.servers", "b:1,c:1,x:1");
  }
}
