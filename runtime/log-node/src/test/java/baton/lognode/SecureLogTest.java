package baton.lognode;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import baton.command.PeerFiles;
import baton.command.TopicOptions;
import baton.engine.cluster.port.FatalException;
import baton.server.archive.LogReader;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import baton.server.kafka.status.BatchRequest;
import baton.server.kafka.status.Holdings;
import baton.server.kafka.status.LogNodeHealth;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.NodeStatus.Election;
import baton.server.kafka.status.RaftPosition;
import baton.server.kafka.status.StatusServer;
import baton.server.kafka.status.StreamId;
import baton.server.net.Address;
import baton.server.net.PeerTls;
import java.io.IOException;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLServerSocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

@Tag("processes")
@Timeout(300)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class SecureLogTest {
  private static final String SECRET = "hunter2hunter2";
  private static final String LOGIN = "org.apache.kafka.common.security.plain.PlainLoginModule";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void tlsAndSaslAdmitTheRightPasswordAndNeverShowIt() throws Exception {
    makeKeyStore();
    Path brokerSettings = Files.writeString(folder.resolve("broker.properties"), brokerSettings());
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.flags.addAll(List.of("--kafka-config", brokerSettings.toString()));
      nodes.start(0);
      assertThat(nodes.awaitExit(0)).as("it could mend no file").isNotZero();
      assertThat(nodes.output()).contains("Give every log node --peer-cert");
      nodes.flags.addAll(peerFlags());
      nodes.startAll();
      try (Writers writers = new Writers(nodes.settings("baton", client("password=" + SECRET)))) {
        writers.assertNothingLost();
      }
      oneNodeThatFailsItsHandshakesKeepsNoWorkerOut(nodes);
      for (String wrong : List.of("password=" + SECRET + "x", "password " + SECRET, SECRET)) {
        assertThatThrownBy(() -> Topic.prepare(nodes.settings("baton", client(wrong))))
            .isInstanceOf(FatalException.class)
            .hasMessageStartingWith("Cannot use")
            .hasMessageNotContaining(SECRET);
      }
      try (KafkaLog log = new KafkaLog(nodes.settings("baton", client("password=wrong")))) {
        LogReader reader = new LogReader(log, Duration.ofSeconds(5));
        Writers.awaitRefusal(
            "Invalid username or password", () -> fail("Admitted to " + reader.head()));
      }
    }
    assertThat(folder.resolve("0.out")).content().doesNotContain(SECRET);
  }

  private void oneNodeThatFailsItsHandshakesKeepsNoWorkerOut(LogNodes nodes) throws Exception {
    try (ServerSocket withoutAKey =
        SSLServerSocketFactory.getDefault()
            .createServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> failHandshakes(withoutAKey));
      String addresses =
          nodes.settings().bootstrapServers() + ",127.0.0.1:" + withoutAKey.getLocalPort();
      for (int start = 0; start < 20; start++) {
        var settings = new KafkaSettings(addresses, "baton", client("password=" + SECRET));
        assertThat(Topic.await(settings)).isNotEmpty();
      }
    }
  }

  private static void failHandshakes(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket caller = server.accept()) {
        var _ = caller.getInputStream().read();
      } catch (IOException expected) {
        // The caller has been sent the alert.
      }
    }
  }

  @Test
  void aNodeTellsItsNewAddressOverTls() throws Exception {
    makeKeyStore();
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.flags.addAll(peerFlags());
      nodes.startAll();
      nodes.stop(2);
      nodes.readdress(2);
      nodes.start(2);
      nodes.awaitReady(2);
      assertThat(nodes.output()).contains("Log node 2 has moved");
    }
  }

  @Test
  void thePeersCertificateAdmitsWorkersAndNobodyElse() throws Exception {
    makeKeyStore();
    List<String> flags = peerFlags();
    TopicOptions worker =
        CommandLine.populateCommand(new TopicOptions(), flags.toArray(String[]::new));
    Properties certified = worker.at(List.of()).overrides();
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.flags.addAll(flags);
      nodes.startAll();
      try (Writers writers = new Writers(nodes.settings("baton", certified))) {
        writers.assertNothingLost();
        PeerFiles files =
            CommandLine.populateCommand(new PeerFiles(), flags.toArray(String[]::new));
        Optional<PeerTls> tls = Optional.of(files.load());
        assertThat(onceConnected(() -> firstBatches(nodes, tls))).isNotEmpty();
        assertThatThrownBy(() -> firstBatches(nodes, Optional.empty()))
            .isInstanceOf(IOException.class);
        assertThat(certifiedStatus(nodes).quorum().addresses()).hasSize(3);
        NodeStatus forAnyone = nodes.status(0);
        assertThat(forAnyone.clusterId()).isEmpty();
        assertThat(forAnyone.position()).isEqualTo(RaftPosition.NONE);
        assertThat(forAnyone.holdings().replicas()).isEmpty();
        assertThat(forAnyone.quorum().addresses()).isEmpty();
        nodes.kill(2);
        while (!nodes.status(0).pledge().orElseThrow().receiptFor(1).held()) {
          Thread.sleep(50);
        }
        nodes.kill(1);
        nodes.start(1); // Node 0 vouches for it, over TLS.
        nodes.awaitServing(1);
        assertThat(nodes.output()).contains("Log node 0 vouches for this one");
      }

      Properties stranger = (Properties) certified.clone();
      stranger.remove("ssl.engine.factory.class"); // It trusts the nodes, and has no key.
      stranger.load(new StringReader(trust()));
      assertThatThrownBy(() -> Topic.prepare(nodes.settings("baton", stranger)))
          .isInstanceOf(FatalException.class);

      nodes.kill(1);
      nodes.flags.clear();
      nodes.start(1);
      assertThat(nodes.awaitExit(1)).isNotZero();
      assertThat(nodes.output()).contains("last served with --peer-cert");
    }
    String key = Files.readAllLines(folder.resolve("key")).get(1);
    assertThat(folder.resolve("0.out")).content().doesNotContain(key);
  }

  @Test
  void aStrangerCannotSpeakForANodeThatIsDown() throws Exception {
    makeKeyStore();
    try (LogNodes nodes = new LogNodes(folder)) {
      nodes.flags.addAll(peerFlags());
      NodeStatus empty =
          new NodeStatus(
              "",
              RaftPosition.NONE,
              Election.NONE,
              false,
              false,
              false,
              LogNodeHealth.ABSENT,
              Holdings.NONE);
      Semaphore asked = new Semaphore(0);
      StatusServer.serve(
          LogNodePorts.status(Address.parse(nodes.settings().bootstrapServers().split(",", -1)[2])),
          Optional.empty(),
          () -> {
            asked.release();
            return empty;
          });
      nodes.start(0, 1);
      while (!asked.tryAcquire(40, 50, TimeUnit.MILLISECONDS)) {
        assertThat(certifiedStatus(nodes).clusterId()).isEmpty();
      }
      assertThat(certifiedStatus(nodes).clusterId()).as("the log that it founded").isEmpty();
    }
  }

  /** Whoever could change it would have another stream's records put into the damaged file. */
  @Test
  void aStrangersReportOfAQuickDiskIsNotBelieved() throws Exception {
    makeKeyStore();
    Optional<PeerTls> tls =
        Optional.of(
            CommandLine.populateCommand(new PeerFiles(), peerFlags().toArray(String[]::new))
                .load());
    LogNodeHealth quick = new LogNodeHealth(true, 1);
    NodeStatus status =
        new NodeStatus(
            "", RaftPosition.NONE, Election.NONE, true, true, true, quick, Holdings.NONE);
    Address first = Address.loopback(LogNodes.freePorts(3 * LogNodePorts.COUNT));
    List<Address> nodes =
        List.of(
            first, first.plusPorts(LogNodePorts.COUNT), first.plusPorts(2 * LogNodePorts.COUNT));
    Peers peers =
        new Peers(new LogNodeSettings(nodes, 0, null, new Properties()), tls, () -> status);
    StatusServer.serve(peers.statusServer(1), tls, () -> status);
    StatusServer.serve(peers.statusServer(2), Optional.empty(), () -> status);

    List<LogNodeHealth> heard;
    do { // A first handshake can outlast the server's patience.
      heard = peers.healthOfOthers(10_000);
      assertThat(heard.getLast()).isEqualTo(LogNodeHealth.ABSENT);
    } while (!heard.getFirst().equals(quick));
  }

  @Test
  void aRequestForRecordsTravelsOnlyOverTls() throws Exception {
    makeKeyStore();
    Optional<PeerTls> tls =
        Optional.of(
            CommandLine.populateCommand(new PeerFiles(), peerFlags().toArray(String[]::new))
                .load());
    NodeStatus status =
        new NodeStatus(
            "",
            RaftPosition.NONE,
            Election.NONE,
            false,
            false,
            false,
            LogNodeHealth.ABSENT,
            new Holdings(Map.of(), Set.of()));
    int port = LogNodes.freePorts(1);
    StatusServer.serve(
        Address.loopback(port),
        tls,
        () -> status,
        asked -> ((BatchRequest) asked).stream().topicId().getBytes(UTF_8));
    assertThat(onceConnected(() -> requestThroughATap(port, tls)))
        .asString(UTF_8)
        .isEqualTo("the-topic");
  }

  /** Not even a request that fails may be overheard. */
  private static byte[] requestThroughATap(int port, Optional<PeerTls> tls) throws Exception {
    try (ServerSocket tap = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      FutureTask<String> overheard = new FutureTask<>(() -> relay(tap, port));
      Thread.ofPlatform().daemon().start(overheard);
      BatchRequest request = new BatchRequest(new StreamId("the-topic", 3), 0);
      try {
        return StatusServer.request(Address.loopback(tap.getLocalPort()), tls, request, 10_000);
      } finally {
        assertThat(overheard.get()).doesNotContain("the-topic");
      }
    }
  }

  /** A node hangs up on a slow handshake, so this asks again, as its peers do. */
  private static byte[] onceConnected(Callable<byte[]> request) throws Exception {
    for (int tries = 1; ; tries++, Thread.sleep(50)) {
      try {
        return request.call();
      } catch (IOException hungUp) {
        assertThat(tries).as("tries, of which the last ended with %s", hungUp).isLessThan(5);
      }
    }
  }

  /** Passes one connection on to that port, and returns what the caller sent. */
  private static String relay(ServerSocket tap, int port) throws IOException {
    StringBuilder sent = new StringBuilder();
    try (Socket caller = tap.accept();
        Socket callee = new Socket(InetAddress.getLoopbackAddress(), port)) {
      Thread.ofVirtual()
          .start(
              new FutureTask<>(
                  () -> {
                    callee.getInputStream().transferTo(caller.getOutputStream());
                    caller
                        .shutdownOutput(); // Or the caller would wait for a node that has hung up.
                    return null;
                  }));
      byte[] buffer = new byte[1 << 14];
      for (int count; (count = caller.getInputStream().read(buffer)) >= 0; ) {
        sent.append(new String(buffer, 0, count, ISO_8859_1));
        callee.getOutputStream().write(buffer, 0, count);
      }
    } catch (SocketException hungUp) {
      // Either end may close first.
    }
    return sent.toString();
  }

  /** That of the first node. */
  private NodeStatus certifiedStatus(LogNodes nodes) throws Exception {
    PeerTls tls =
        PeerTls.load(folder.resolve("cert"), folder.resolve("key"), folder.resolve("cert"));
    for (; ; Thread.sleep(50)) {
      var status = StatusServer.askCertified(LogNodePorts.status(nodes.address(0)), tls, 10_000);
      if (status.isPresent()) {
        return status.get();
      }
    }
  }

  /** Asks as a node does that mends a file. */
  private byte[] firstBatches(LogNodes nodes, Optional<PeerTls> tls) throws Exception {
    Optional<StreamId> stream = Optional.empty();
    while (stream.isEmpty()) {
      stream =
          certifiedStatus(nodes).holdings().replicas().entrySet().stream()
              .filter(replica -> replica.getValue().endOffset() > 1)
              .map(Map.Entry::getKey)
              .findFirst();
    }
    Address first = Address.parse(nodes.settings().bootstrapServers().split(",", -1)[0]);
    return StatusServer.request(
        LogNodePorts.status(first), tls, new BatchRequest(stream.get(), 0), 10_000);
  }

  private List<String> peerFlags() throws Exception {
    KeyStore keys = KeyStore.getInstance(keyStore().toFile(), SECRET.toCharArray());
    Path certificate = pem("cert", "CERTIFICATE", keys.getCertificate("mykey").getEncoded());
    Path key = pem("key", "PRIVATE KEY", keys.getKey("mykey", SECRET.toCharArray()).getEncoded());
    return List.of("--peer-cert=" + certificate, "--peer-key=" + key, "--peer-ca=" + certificate);
  }

  private Path pem(String name, String label, byte[] bytes) throws IOException {
    String text = Base64.getMimeEncoder().encodeToString(bytes);
    return Files.writeString(
        folder.resolve(name),
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n".formatted(label, text));
  }

  private String brokerSettings() {
    return trust()
        + """
        listener.security.protocol.map=BROKER:SASL_SSL,CONTROLLER:SSL
        listener.name.controller.ssl.client.auth=required
        ssl.keystore.location=%1$s
        ssl.keystore.password=%2$s
        sasl.enabled.mechanisms=PLAIN
        sasl.mechanism.inter.broker.protocol=PLAIN
        listener.name.broker.plain.sasl.jaas.config=%3$s required username=baton password=%2$s \
        user_baton=%2$s;
        """
            .formatted(keyStore(), SECRET, LOGIN);
  }

  private Properties client(String password) throws IOException {
    Properties properties = new Properties();
    properties.load(new StringReader(trust()));
    properties.put("security.protocol", "SASL_SSL");
    properties.put("sasl.mechanism", "PLAIN");
    properties.put("sasl.jaas.config", LOGIN + " required username=baton " + password + ";");
    return properties;
  }

  private String trust() {
    return "ssl.truststore.location=%s\nssl.truststore.password=%s\n".formatted(keyStore(), SECRET);
  }

  private void makeKeyStore() throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-dname", "CN=log"));
    command.addAll(List.of("-ext", "SAN=ip:127.0.0.1", "-storepass", SECRET));
    command.addAll(List.of("-keystore", keyStore().toString()));
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  private Path keyStore() {
    return folder.resolve("log.p12");
  }
}
