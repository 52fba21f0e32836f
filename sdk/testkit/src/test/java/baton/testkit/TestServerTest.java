package baton.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.client.BatonClient;
import baton.client.Call;
import baton.client.Rejected;
import baton.compiler.application.ApplicationReader;
import baton.testkit.json.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class TestServerTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.math.BigDecimal;

      public class Till extends Entity {
        BigDecimal total = BigDecimal.ZERO;
        Till(String key) { super(key); }

        static class Tariff {}
        static class HalfPrice extends Tariff {}
        @Workflow public static java.util.List<Tariff> tariffs() {
          return java.util.List.of(new Tariff(), new HalfPrice());
        }

        @Workflow public static BigDecimal add(BigDecimal amount) {
          Till till = Entity.find(Till.class, "t").orElseGet(() -> new Till("t"));
          return till.total = till.total.add(amount);
        }
      }
      """;

  @Test
  void aClientGetsTheRepliesThatAClusterWouldGive() {
    Testkit testkit =
        new CompiledTestkit(Testkit.compile(ApplicationReader.fromSources(SOURCE)), Mode.REMOTE);
    try (TestServer server = testkit.serve();
        BatonClient client = BatonClient.connect(server.url())) {
      var first = client.replyTo(call("add", "[0.10]").withId("a"));
      assertThat(client.replyTo(call("add", "[0.10]").withId("a"))).isEqualTo(first);
      assertThat(client.replyTo(call("add", "[null]")).isCommitted()).isFalse();
      assertThat(client.call(call("add", "[0.20]")).decimalValue()).isEqualTo("0.30");

      assertRejected(client, call("add", "[1]").withId("a"), "conflict");
      assertRejected(client, call("add", "[true]"), "malformed");
      assertRejected(client, call("subtract", "[1]"), "unknown");
    }
  }

  @Test
  void aReplyNamesTheSubclassesInItsResult() {
    var application = ApplicationReader.fromSources(SOURCE);
    for (Testkit testkit :
        List.of(
            new PlainApplication(application).newTestkit(),
            new CompiledTestkit(Testkit.compile(application), Mode.REMOTE))) {
      try (TestServer server = testkit.serve();
          BatonClient client = BatonClient.connect(server.url())) {
        JsonNode reply = client.replyTo(call("tariffs", "[]")).json();

        assertThat(reply.get("result")).hasToString("[{},{}]");
        assertThat(reply.at("/details/description").asText())
            .isEqualTo("object :Till$Tariff;object :Till$HalfPrice;list 0 1");
      }
    }
  }

  private static Call<JsonNode> call(String method, String arguments) {
    return Call.named("Till", null, method, Json.parse(arguments));
  }

  private static void assertRejected(BatonClient client, Call<?> call, String reason) {
    assertThatThrownBy(() -> client.call(call))
        .isInstanceOfSatisfying(Rejected.class, e -> assertThat(e.reason()).isEqualTo(reason));
  }
}
