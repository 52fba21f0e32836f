package baton.cli.log;

import baton.cli.Flags;
import baton.server.kafka.KafkaSettings;
import baton.server.net.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  public KafkaSettings at(List<Address> logNodes) throws IOException {
    return new KafkaSettings(Flags.joined(logNodes), name, Flags.properties(overrides));
  }
}
