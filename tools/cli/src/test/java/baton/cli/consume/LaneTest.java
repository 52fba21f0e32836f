package baton.cli.consume;

import static org.assertj.core.api.Assertions.assertThat;

import baton.cli.Await;
import baton.client.BatonClient;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The test plays a cluster that stores one offset, and the reply to each ID. */
@Timeout(300)
class LaneTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Map<String, ObjectNode> replies = new ConcurrentHashMap<>();
  private volatile long storedOffset = 7;
  private HttpServer worker;
  private BatonClient client;
  private Lane lane;
  private Target.Reached elsewhere;

  @BeforeEach
  void start() throws IOException {
    worker = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext("/v1/batch", this::answer);
    worker.start();
    client = BatonClient.connect("http://127.0.0.1:" + worker.getAddress().getPort());
    lane = new Lane(new Target(client, "Box", "fill", "topic", "id"), 0, Place.at(7), _ -> {});
  }

  @AfterEach
  void stop() {
    client.close();
    worker.stop(0);
  }

  @Test
  void anIdleLaneStoresOneReplyAndStillNoticesARestore() throws Exception {
    checkOffset();
    checkOffset();
    assertThat(replies).hasSize(1);
    assertThat(elsewhere).isNull();

    replies.clear();
    storedOffset = 3;
    checkOffset();

    assertThat(elsewhere.place()).isEqualTo(Place.at(3));
  }

  @Test
  void aReplyFromBeforeTheLastRecordIsNeverUsed() throws Exception {
    checkOffset();
    storedOffset = 8;
    lane.add(List.of(Pending.failed(Place.at(7), "unfit")), Place.at(8));
    awaitIdle();

    checkOffset();

    assertThat(lane.place()).isEqualTo(Place.at(8));
    assertThat(elsewhere).isNull();
  }

  @Test
  void aQueryThatHasExpiredGetsANewId() throws Exception {
    checkOffset();
    replies.values().forEach(reply -> reply.put("status", "expired").put("horizon", 1));
    storedOffset = 3;

    checkOffset();
    checkOffset();

    assertThat(elsewhere.place()).isEqualTo(Place.at(3));
  }

  private void checkOffset() throws Exception {
    lane.checkPlaceIfIdle();
    awaitIdle();
  }

  private void awaitIdle() throws Exception {
    Await.until(
        () -> {
          lane.advance(() -> {}).ifPresent(reached -> elsewhere = reached);
          return !lane.isBusy();
        });
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode call = JSON.readTree(exchange.getRequestBody()).path(0);
      ObjectNode reply = replies.computeIfAbsent(call.path("id").asText(), this::newReply);
      byte[] body = JSON.writeValueAsBytes(List.of(reply));
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private ObjectNode newReply(String id) {
    ObjectNode reply = JSON.createObjectNode().put("id", id).put("status", "committed");
    reply.putObject("result").put("topicId", "id").put("offset", storedOffset);
    return reply;
  }
}
