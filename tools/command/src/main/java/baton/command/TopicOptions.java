package baton.command;

import baton.server.kafka.KafkaSettings;
import baton.server.net.Address;
import baton.server.net.PeerTls;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The flags of the commands that are clients of Kafka. */
public final class TopicOptions {
  @Option(names = "--topic", description = "The cluster's Kafka topic. Default: baton.")
  String name = "baton";

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka client properties, such as those for TLS and SASL.")
  Path overrides;

  @ArgGroup(exclusive = false)
  PeerFiles peerFiles;

  /** The peers' certificate serves for the log too, unless the operator has chosen a protocol. */
  public KafkaSettings at(List<Address> logNodes) throws IOException {
    Properties kafka = KafkaProperties.forClient(overrides);
    if (peerFiles != null && !kafka.containsKey("security.protocol")) {
      peerFiles.forClient().forEach(kafka::putIfAbsent);
    }
    return new KafkaSettings(Flags.joined(logNodes), name, kafka, this::peerTls);
  }

  public Optional<PeerTls> peerTls() throws IOException {
    return peerFiles == null ? Optional.empty() : Optional.of(peerFiles.load());
  }
}
