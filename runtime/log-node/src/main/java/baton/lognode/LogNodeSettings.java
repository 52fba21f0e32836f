package baton.lognode;

import baton.command.Flags;
import baton.engine.cluster.port.Streams;
import baton.server.kafka.status.LogNodePorts;
import baton.server.net.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.stream.IntStream;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Utils;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Where a log node lives, and what Kafka is told.
 *
 * @param nodes every log node's address for workers, in the same order on all of them
 * @param self this node's place in {@code nodes}, which is also its Kafka node ID
 * @param overrides Kafka settings that replace ours, such as those for TLS and SASL
 */
public record LogNodeSettings(List<Address> nodes, int self, Path folder, Properties overrides) {
  static final String CONTROLLER_LISTENER = "CONTROLLER";
  private static final String KAFKAS_BALANCING = "auto.leader.rebalance.enable";
  private static final String ANY_HOST = "0.0.0.0";

  Address controller(int node) {
    return LogNodePorts.controller(nodes.get(node));
  }

  Address statusServer(int node) {
    return LogNodePorts.status(nodes.get(node));
  }

  List<Integer> others() {
    return IntStream.range(0, nodes.size()).filter(node -> node != self).boxed().toList();
  }

  Properties forKafka() {
    Properties kafka = new Properties();
    addIdentity(kafka);
    addDurability(kafka);
    addTimeouts(kafka);
    addSizes(kafka, Runtime.getRuntime().availableProcessors());
    if (nodes.get(self).isLoopback()) {
      kafka.put("authorizer.class.name", LocalUserAuthorizer.class.getName());
    }
    kafka.putAll(overrides);
    return kafka;
  }

  /**
   * A listener that other hosts can reach and that asks them for no proof of who they are. It goes
   * by Kafka's own reading of the settings, since the overrides may have changed any of them.
   */
  Optional<String> openListener() {
    KafkaConfig config = KafkaConfig.fromProps(forKafka(), false);
    for (Endpoint listener : CollectionConverters.asJava(config.listeners())) {
      Address address = new Address(hostOf(listener), listener.port());
      if (!address.isLoopback() && !authenticates(listener, config)) {
        return Optional.of(listener.listener() + "://" + address);
      }
    }
    return Optional.empty();
  }

  /** False if the operator has turned Kafka's own balancing of leaders on, or off. */
  boolean balancesLeaders() {
    return !overrides.containsKey(KAFKAS_BALANCING);
  }

  /**
   * How many of the controller's idle records may be appended while a dead node is still in sync.
   * That takes two sessions, since a new controller begins each anew.
   */
  int graceTicks() {
    KafkaConfig config = KafkaConfig.fromProps(forKafka(), false);
    int tickMillis = Math.max(1, config.getInt("metadata.max.idle.interval.ms"));
    return 2 * Math.ceilDiv(config.getInt("broker.session.timeout.ms"), tickMillis);
  }

  /** Whether the overrides may keep somebody from Kafka who can reach the status server. */
  boolean mayRestrictAccess() {
    KafkaConfig config = KafkaConfig.fromProps(forKafka(), false);
    return overrides.stringPropertyNames().stream().anyMatch(name -> name.contains("authorizer"))
        || config.maxConnectionsPerIp() == 0
        || config.maxConnectionsPerIpOverrides().values().stream().anyMatch(max -> max <= 0)
        || !CollectionConverters.asJava(config.listeners()).stream()
            .allMatch(this::admitsAnyCaller);
  }

  /** Any caller that can reach this node's address, at which the status server listens. */
  private boolean admitsAnyCaller(Endpoint listener) {
    return listener.securityProtocol() == SecurityProtocol.PLAINTEXT
        && (hostOf(listener).equals(ANY_HOST)
            || hostOf(listener).equals(Utils.getHost(nodes.get(self).toString())));
  }

  private static String hostOf(Endpoint listener) {
    return Objects.requireNonNullElse(listener.host(), ANY_HOST);
  }

  /** TLS by itself admits every client. */
  private static boolean authenticates(Endpoint listener, KafkaConfig config) {
    String prefix = ListenerName.normalised(listener.listener()).configPrefix();
    return switch (listener.securityProtocol()) {
      case PLAINTEXT -> false;
      case SASL_PLAINTEXT, SASL_SSL -> true;
      case SSL -> "required".equals(config.valuesWithPrefixOverride(prefix).get("ssl.client.auth"));
    };
  }

  private void addIdentity(Properties kafka) {
    String listeners = "BROKER://" + nodes.get(self) + ",CONTROLLER://" + controller(self);
    kafka.put("process.roles", "broker,controller");
    kafka.put("node.id", Integer.toString(self));
    kafka.put("log.dirs", folder.toString());
    kafka.put("listeners", listeners);
    kafka.put("advertised.listeners", listeners);
    kafka.put("listener.security.protocol.map", "BROKER:PLAINTEXT,CONTROLLER:PLAINTEXT");
    kafka.put("inter.broker.listener.name", "BROKER");
    kafka.put("controller.listener.names", CONTROLLER_LISTENER);
    kafka.put(
        "controller.quorum.bootstrap.servers",
        Flags.joined(IntStream.range(0, nodes.size()).mapToObj(this::controller).toList()));
    // A wiped node has a new directory ID. It follows without a vote, then replaces its old self.
    kafka.put("controller.quorum.auto.join.enable", "true");
  }

  private static void addDurability(Properties kafka) {
    kafka.put("log.flush.interval.messages", "1");
    kafka.put("default.replication.factor", "3");
    kafka.put("min.insync.replicas", "2");
    kafka.put("unclean.leader.election.enable", "false");
    kafka.put("auto.create.topics.enable", "false");
    kafka.put("log.retention.ms", "-1");
    kafka.put("alter.config.policy.class.name", RetentionPolicy.class.getName());
    // A gap counts as damage, and compaction leaves gaps, as in the topic of consumer groups.
    kafka.put("log.cleaner.min.compaction.lag.ms", Long.toString(Long.MAX_VALUE));
    // Only this note tells a damaged copy's committed records from the rest, if a peer's disk is
    // old.
    kafka.put("replica.high.watermark.checkpoint.interval.ms", "250");
    // Workers date their records far ahead, so that no retention time expires them.
    kafka.put("log.message.timestamp.after.max.ms", Long.toString(Long.MAX_VALUE));
    // An idle controller still appends this often, which is what makes an old disk recognisable.
    kafka.put("metadata.max.idle.interval.ms", "200");
    kafka.put("metadata.log.segment.bytes", Integer.toString(8 << 20));
  }

  private static void addTimeouts(Properties kafka) {
    kafka.put("broker.session.timeout.ms", "1000");
    kafka.put("broker.heartbeat.interval.ms", "200");
    kafka.put("controller.quorum.fetch.timeout.ms", "1000");
    kafka.put("controller.quorum.request.timeout.ms", "1000");
    kafka.put("controller.quorum.election.timeout.ms", "300");
    kafka.put("controller.quorum.election.backoff.max.ms", "200");
    kafka.put("controller.quorum.append.linger.ms", "2");
    kafka.put("controller.socket.timeout.ms", "500");
    // This would limit a follower's whole fetch. LeaderConnection limits its silences instead.
    kafka.put("request.timeout.ms", Integer.toString(Integer.MAX_VALUE));
    // By default one attempt lasts 10 to 30 s, and TCP pauses for up to half of that after a cut
    // heals.
    kafka.put("socket.connection.setup.timeout.ms", "1000");
    kafka.put("socket.connection.setup.timeout.max.ms", "1000");
    kafka.put("replica.lag.time.max.ms", "1000");
    kafka.put("replica.socket.timeout.ms", "1000");
    kafka.put("replica.fetch.wait.max.ms", "200");
    // A follower may hear of a new leader just before that leader does.
    kafka.put("replica.fetch.backoff.ms", "20");
    kafka.put(KAFKAS_BALANCING, "false"); // PreferredLeaders does that, at this interval.
    kafka.put("leader.imbalance.check.interval.seconds", "60");
    kafka.put("log.retention.check.interval.ms", "5000");
    // After a blackout, every worker reads all that was trimmed since this last ran.
    kafka.put("log.flush.start.offset.checkpoint.interval.ms", "2000");
    kafka.put("log.initial.task.delay.ms", "5000");
    kafka.put("log.segment.delete.delay.ms", "1000");
    // A node may wait for the others for as long as it takes.
    kafka.put("initial.broker.registration.timeout.ms", Integer.toString(Integer.MAX_VALUE));
  }

  private static void addSizes(Properties kafka, int cores) {
    kafka.put("num.network.threads", Integer.toString(Math.clamp(cores / 2, 2, 4)));
    kafka.put("num.io.threads", "8"); // They mostly wait for fsync, so cores do not matter.
    kafka.put("num.recovery.threads.per.data.dir", "8"); // Only a start waits for them.
    // A stream that gets a new leader must not wait behind the long poll of an idle one.
    kafka.put("num.replica.fetchers", Integer.toString(Streams.COUNT));
    kafka.put("background.threads", "2");
    kafka.put("log.cleaner.dedupe.buffer.size", Integer.toString(2 << 20));
    kafka.put("group.coordinator.threads", "1");
    kafka.put("replica.fetch.max.bytes", Integer.toString(8 << 20));
    kafka.put("replica.socket.receive.buffer.bytes", "-1");
    kafka.put("socket.send.buffer.bytes", "-1");
    kafka.put("socket.receive.buffer.bytes", "-1");
    kafka.put("socket.listen.backlog.size", "1024");
  }
}
