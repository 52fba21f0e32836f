package baton.server.kafka;

import baton.server.net.PeerTls;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where the log is, and how Kafka's clients are set up for it.
 *
 * @param overrides the operator's client settings, such as those for TLS and SASL
 * @param addresses where the log nodes are now, which is where every new client starts
 * @param peerTls loads the peers' certificate, which the log nodes' third ports may ask for
 */
public record KafkaSettings(
    String bootstrapServers,
    String topic,
    Properties overrides,
    LogAddresses addresses,
    Callable<Optional<PeerTls>> peerTls) {
  /**
   * A full manifest must leave room for the start of the next, or {@link BaseOffsets} doubts it.
   */
  static final int FETCH_BYTES = 512 << 10;

  public KafkaSettings(String bootstrapServers, String topic, Properties overrides) {
    this(bootstrapServers, topic, overrides, Optional::empty);
  }

  public KafkaSettings(
      String bootstrapServers,
      String topic,
      Properties overrides,
      Callable<Optional<PeerTls>> peerTls) {
    this(
        bootstrapServers,
        topic,
        overrides,
        new LogAddresses(overrides.getProperty("bootstrap.servers", bootstrapServers)),
        peerTls);
  }

  Map<String, Object> forAdmin() {
    return with(Map.of("request.timeout.ms", 2_000, "default.api.timeout.ms", 5_000));
  }

  Map<String, Object> forProducer(ProducerProfile profile) {
    Map<String, Object> settings =
        with(
            Map.of(
                "request.timeout.ms",
                profile.requestMillis(),
                "delivery.timeout.ms",
                profile.deliveryMillis(),
                "max.block.ms",
                profile.deliveryMillis(),
                "metadata.max.idle.ms",
                Integer.MAX_VALUE,
                "linger.ms",
                profile.lingerMillis(),
                "batch.size",
                profile.batchBytes(),
                "max.request.size",
                4 << 20,
                "buffer.memory",
                Math.clamp(Runtime.getRuntime().maxMemory() / 16, 4 << 20, 32 << 20),
                "compression.type",
                profile.compression()));
    // The promises rest on these, so no override applies. A retry may repeat but never reorder.
    settings.put("acks", "all");
    settings.put("enable.idempotence", false);
    settings.put("max.in.flight.requests.per.connection", 1);
    return settings;
  }

  Map<String, Object> forConsumer(int requestMillis, int fetchBytes) {
    Map<String, Object> settings =
        with(
            Map.of(
                "request.timeout.ms",
                requestMillis,
                "fetch.min.bytes",
                0,
                "fetch.max.wait.ms",
                0,
                "max.partition.fetch.bytes",
                fetchBytes,
                "max.poll.records",
                Integer.MAX_VALUE));
    settings.put("auto.offset.reset", "none");
    settings.put("allow.auto.create.topics", false);
    settings.put("group.protocol", "classic"); // BaseOffsets knows only this kind of consumer.
    settings.remove("group.id");
    return settings;
  }

  /** An operator who has chosen a protocol, even PLAINTEXT, answers for who listens. */
  boolean checksListeners() {
    return !overrides.containsKey("security.protocol");
  }

  private Map<String, Object> with(Map<String, Object> particular) {
    Map<String, Object> settings = new HashMap<>(particular);
    settings.put("retry.backoff.ms", 20);
    settings.put("retry.backoff.max.ms", 100);
    settings.put("reconnect.backoff.ms", 20);
    settings.put("reconnect.backoff.max.ms", 250);
    settings.put("socket.connection.setup.timeout.ms", 700);
    settings.put("socket.connection.setup.timeout.max.ms", 2_000);
    settings.put("send.buffer.bytes", -1);
    settings.put("receive.buffer.bytes", -1);
    settings.put("enable.metrics.push", false);
    overrides.forEach((name, value) -> settings.put(name.toString(), value));
    settings.put(
        "metric.reporters",
        Stream.of(
                ResponseLimit.class.getName(),
                checksListeners() ? ListenerCheck.class.getName() : "",
                overrides.getProperty("metric.reporters", ""))
            .filter(name -> !name.isBlank())
            .collect(Collectors.joining(",")));
    settings.put("bootstrap.servers", String.join(",", addresses.forNewClient()));
    return settings;
  }

  @Override
  public String toString() {
    return "the topic " + topic + " at " + bootstrapServers; // The overrides hold secrets.
  }
}
