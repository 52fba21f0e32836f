package baton.server.http;

import static baton.server.http.RawClient.get;
import static baton.server.http.RawClient.post;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import baton.engine.batch.SubmissionReply;
import baton.server.http.backend.CallGroup;
import baton.server.tls.HandshakeFlood;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No deadline passes in these tests, so it is the bounds alone that keep others served. */
@Timeout(60)
class HostileClientsTest extends ServerFixture {
  private static final Duration LONG = Duration.ofMinutes(5);
  private static final int MEMORY_BYTES = 8 << 20;
  private static final String SAY = "/v1/call/Echo/say";
  private static final String HELLO = say(5);

  @Test
  void silentConnectionsMakeWayAndLeaveACallersOpen() throws IOException {
    startWith(32);
    RawClient caller = connect();
    caller.ask(HELLO);
    RawClient firstSilent = connect();
    for (int i = 0; i < 200; i++) {
      connect();
    }

    assertThat(connect().ask(HELLO).status()).isEqualTo(200);
    assertThat(firstSilent.isHungUp()).isTrue();
    assertThat(caller.ask(HELLO).status()).isEqualTo(200);
    assertThat(gauge("connections")).isEqualTo(32);
  }

  @Test
  void idleCallersMakeWayToo() throws IOException {
    startWith(32);
    for (int i = 0; i < 100; i++) {
      assertThat(connect().ask(HELLO).status()).isEqualTo(200);
    }
    assertThat(gauge("connections")).isEqualTo(32);
  }

  @Test
  void aClientWithNoTokenGetsOnlySoManyResponsesOnAConnection() throws IOException {
    RawClient client = connect();
    client.send(get("/console/console.css").repeat(500));
    for (int i = 0; i < 16; i++) {
      assertThat(client.read().status()).isEqualTo(200);
    }
    assertThat(client.isHungUp()).isTrue();
  }

  @Test
  void unfinishedHeadersAreBounded() throws Exception {
    startWith(1_000);
    for (int i = 0; i < 200; i++) {
      connect().send("GET /healthz HTTP/1.1\r\n" + ("a: " + "b".repeat(150) + "\r\n").repeat(90));
    }

    await(() -> evictions() >= 160);
    assertThat(gauge("buffered")).isLessThanOrEqualTo(MEMORY_BYTES / 8.0);
    assertThat(connect().ask(HELLO).status()).isEqualTo(200);
  }

  @Test
  void unfinishedTlsRecordsAreBounded(@TempDir Path folder) throws Exception {
    SelfSigned identity = SelfSigned.in(folder);
    start(
        Tokens.NONE, Optional.of(identity.files()), new HttpLimits(1, 1_000, 1 << 20, LONG, LONG));
    for (int i = 0; i < 30; i++) {
      connect().send("\u0016\u0003\u0003\u0040\u0000" + "x".repeat(16_000));
    }

    await(() -> evictions() >= 20);
    try (var client = new RawClient(identity.sockets().createSocket("127.0.0.1", server.port()))) {
      assertThat(client.ask(HELLO).status()).isEqualTo(200);
    }
  }

  @Test
  void aFloodOfHandshakesIsCutOffAndLeavesOthersServed(@TempDir Path folder) throws Exception {
    SelfSigned identity = SelfSigned.in(folder);
    start(
        Tokens.NONE, Optional.of(identity.files()), new HttpLimits(1, 9_000, 1 << 30, LONG, LONG));

    try (var flood = new HandshakeFlood(server.port());
        var client = new RawClient(identity.sockets().createSocket("127.0.0.1", server.port()))) {
      assertThat(client.ask(say(900_000)).status()).isEqualTo(200);
      assertThat(flood.isPartlyRefused()).isTrue();
    }
  }

  @Test
  void aClientCannotRepeatItsHandshake(@TempDir Path folder) throws Exception {
    SelfSigned identity = SelfSigned.in(folder);
    start(
        Tokens.NONE, Optional.of(identity.files()), new HttpLimits(1, 1_000, 1 << 20, LONG, LONG));
    SSLSocket socket = (SSLSocket) identity.sockets().createSocket("127.0.0.1", server.port());
    socket.setEnabledProtocols(new String[] {"TLSv1.2"});

    try (var client = new RawClient(socket)) {
      assertThat(client.ask(HELLO).status()).isEqualTo(200);
      assertThatThrownBy(
              () -> {
                socket.startHandshake();
                client.ask(HELLO);
              })
          .isInstanceOf(IOException.class);
    }
  }

  @Test
  void unreadRepliesCloseTheirOwnConnectionsAndRefuseNobody() throws Exception {
    startWith(1_000);
    String large = say(900_000);
    RawClient first = connect();
    first.socket.setReceiveBufferSize(4_096);
    Thread.ofVirtual().start(() -> sendUntilClosed(first, large));
    await(() -> gauge("buffered") > 900_000);
    for (int i = 0; i < 12; i++) {
      RawClient deaf = connect();
      Thread.ofVirtual().start(() -> sendUntilClosed(deaf, large));
    }

    await(() -> gauge("connections") < 13 && evictions() > 0);
    assertThat(connect().ask(HELLO).status()).isEqualTo(200);
    assertThat(gauge("buffered")).isLessThanOrEqualTo(MEMORY_BYTES);
  }

  @Test
  void promptReadersOfOneLargeReplyAllGetItWhole() throws Exception {
    startWith(1_000);
    backend.keepsCallGroups = true;
    String text = '"' + "x".repeat(5_000_000) + '"';
    var shared =
        new SubmissionReply(
            SubmissionReply.Status.READ, 7, 99, text.getBytes(StandardCharsets.UTF_8));
    List<Future<RawClient.Answer>> answers = new ArrayList<>();
    try (ExecutorService readers = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 20; i++) {
        RawClient reader = connect();
        answers.add(readers.submit(() -> reader.ask(HELLO)));
      }
      await(() -> backend.kept.size() == answers.size());
      backend.kept.forEach(callGroup -> callGroup.answer(0, shared));
    }

    for (Future<RawClient.Answer> answer : answers) {
      assertThat(answer.get().status()).isEqualTo(200);
      assertThat(answer.get().body().endsWith(text + "}")).isTrue();
    }
    assertThat(evictions()).isZero();
  }

  @Test
  void stalledUploadsMakeWayForOneThatArrives() throws Exception {
    startWith(1_000);
    String large = say(1_000_000);
    List<RawClient> stalled = new ArrayList<>();
    for (int i = 1; i <= 6; i++) {
      stalled.add(connect());
      stalled.getLast().send(large.substring(0, large.length() - 1));
      int count = i;
      await(() -> gauge("buffered") >= count * 1_000_000);
    }

    RawClient newcomer = connect();
    newcomer.send(say(400_000).replaceFirst("]$", ""));
    assertThat(stalled.getFirst().read().status()).isEqualTo(503);
    assertThat(newcomer.ask("]").status()).isEqualTo(200);
  }

  @Test
  void largeRequestsLeaveRoomForSmallOnesAndReadinessSaysWhenThereIsNone() throws Exception {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(1, 1_000, 1 << 20, LONG, LONG));
    backend.keepsCallGroups = true;
    List<CallGroup> held = new ArrayList<>();
    connect().send(say(440_000));
    held.add(backend.kept.take());
    assertThat(connect().ask(say(40_000)).status()).isEqualTo(503);
    assertThat(connect().ask(get("/readyz")).status()).isEqualTo(200);
    for (int i = 0; i < 3; i++) {
      connect().send(say(20_000));
      held.add(backend.kept.take());
    }

    assertThat(connect().ask(get("/readyz")).status()).isEqualTo(503);
    assertThat(connect().ask(get("/healthz")).status()).isEqualTo(200);
    held.forEach(CallGroup::retryRest);
    assertThat(connect().ask(get("/readyz")).status()).isEqualTo(200);
  }

  @Test
  void oneReadStartsNoMoreRequestsThanThePipelineHolds() throws IOException {
    backend.keepsCallGroups = true;
    EmbeddedChannel channel = new InMemoryChannel(pipeline(new ArrayDeque<>()));
    feed(channel, HELLO.repeat(1_000));

    assertThat(backend.kept).hasSize(128);
    assertThat(channel.config().isAutoRead()).isFalse();
    channel.finishAndReleaseAll();
  }

  @Test
  void aLargeBodyIsNotParsedOnTheNetworkThread() throws IOException {
    Queue<Runnable> parsers = new ArrayDeque<>();
    HttpServer.Pipeline pipeline = pipeline(parsers);
    EmbeddedChannel large = new InMemoryChannel(pipeline);
    EmbeddedChannel abandoned = new InMemoryChannel(pipeline);
    feed(large, say(100_000));
    feed(abandoned, say(100_000));
    abandoned.finishAndReleaseAll();
    assertThat(backend.submitted).hasValue(0);

    parsers.forEach(Runnable::run);
    large.runPendingTasks();
    assertThat(large.<ByteBuf>readOutbound().toString(StandardCharsets.UTF_8)).contains("200 OK");
    assertThat(backend.submitted).hasValue(1);
    assertThat(gauge("held")).isZero();
    large.finishAndReleaseAll();
  }

  private HttpServer.Pipeline pipeline(Queue<Runnable> parsers) throws IOException {
    return new HttpServer.Pipeline(HttpSettings.loopback(0), backend, registry, parsers::add);
  }

  private static void feed(EmbeddedChannel channel, String input) {
    channel.writeInbound(Unpooled.copiedBuffer(input, StandardCharsets.UTF_8));
  }

  private void startWith(int connections) throws IOException {
    start(Tokens.NONE, Optional.empty(), new HttpLimits(2, connections, MEMORY_BYTES, LONG, LONG));
  }

  private static String say(int length) {
    return post(SAY, "[\"" + "x".repeat(length) + "\"]");
  }

  private static void sendUntilClosed(RawClient client, String request) {
    assertThatThrownBy(
            () -> {
              while (true) {
                client.send(request);
              }
            })
        .isInstanceOf(IOException.class);
  }

  private double gauge(String name) {
    return registry.get("baton.http." + name).gauge().value();
  }

  private double evictions() {
    return registry.get("baton.http.evictions").functionCounter().count();
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
