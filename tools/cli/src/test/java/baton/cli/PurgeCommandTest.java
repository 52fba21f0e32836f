package baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import baton.server.http.backend.Admin;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PurgeCommandTest {
  private final List<HttpServer> workers = new ArrayList<>();
  private final List<String> purgedStores = new CopyOnWriteArrayList<>();

  private final AtomicReference<String> firstLateAppends = new AtomicReference<>();

  private volatile String everyLateAppends;

  @AfterEach
  void stop() {
    workers.forEach(worker -> worker.stop(0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Mailer/m" + Admin.PURGED_BUT_FOR_AN_EFFECT,
        Admin.PURGED_BUT_FOR_THE_BUCKET + "x"
      })
  void whatMustStayHoldsUpNoOtherWorkersStore(String refusal) throws IOException {
    String urls =
        String.join(",", worker("a", refusal), worker("b", refusal), worker("c", refusal));

    var outcome = Commands.run("purge", "--url", urls);

    assertThat(outcome.status()).isNotZero();
    assertThat(outcome.errors()).contains(refusal);
    assertThat(purgedStores).containsExactly("b", "c");
  }

  @ParameterizedTest
  @CsvSource({"-60000, -30000, 1", "-60000, 0, 2"})
  void itPurgesAgainIfAnEarlierAppendMayHaveArrivedMeanwhile(long from, long until, int passes)
      throws IOException {
    firstLateAppends.set("{\"fromMillis\":%d,\"untilMillis\":%d}".formatted(from, until));

    var outcome = Commands.run("purge", "--url", worker("a", null) + "," + worker("b", null));

    assertThat(outcome.status()).isZero();
    assertThat(purgedStores).hasSize(passes);
  }

  @Test
  void cutsAfterTheStartMayHideAnEarlierOneButCostOnlyOnePass() throws IOException {
    everyLateAppends = "{\"fromMillis\":2500,\"untilMillis\":2500}";

    var outcome = Commands.run("purge", "--url", worker("a", null) + "," + worker("b", null));

    assertThat(outcome.status()).isZero();
    assertThat(purgedStores).hasSize(2);
  }

  /** One that refuses a purge of the log, unless the refusal is null. Returns its URL. */
  private String worker(String name, String refusal) throws IOException {
    HttpServer worker =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    worker.createContext(
        "/",
        exchange -> {
          String uri = exchange.getRequestURI().toString();
          boolean isOfStore = uri.endsWith("only=store");
          if (isOfStore) {
            purgedStores.add(name);
          }
          boolean isStatus = uri.endsWith("status");
          String body =
              "{\"name\":\"%s\",\"error\":{\"message\":\"%s\"},\"lateAppends\":%s}"
                  .formatted(
                      name,
                      refusal,
                      isStatus && !purgedStores.isEmpty()
                          ? firstLateAppends.getAndSet(everyLateAppends)
                          : everyLateAppends);
          exchange.sendResponseHeaders(isOfStore || isStatus || refusal == null ? 200 : 409, 0);
          exchange.getResponseBody().write(body.getBytes(UTF_8));
          exchange.close();
        });
    worker.start();
    workers.add(worker);
    return "http://127.0.0.1:" + worker.getAddress().getPort();
  }
}
