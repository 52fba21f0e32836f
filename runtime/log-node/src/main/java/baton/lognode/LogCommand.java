package baton.lognode;

import baton.command.Flags;
import baton.command.HostNames;
import baton.command.KafkaProperties;
import baton.command.PeerFiles;
import baton.command.UsageException;
import baton.server.kafka.status.LogNodePorts;
import baton.server.net.Address;
import baton.server.net.PeerTls;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.Callable;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.KafkaException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code baton log}. */
@Command(name = "log", description = "Runs one node of the replicated log, in the foreground.")
public final class LogCommand implements Callable<Integer> {
  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "This node's address. It also uses the next two ports.")
  Address address;

  @Option(
      names = "--log",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "All the log nodes, three or more, in the same order on each.")
  List<Address> nodes;

  @Option(names = "--dir", required = true, description = "This node's data folder.")
  Path folder;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Kafka broker properties that replace Baton's, such as those for TLS and SASL.")
  Path overrides;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description =
          "This node's availability zone. Give it to all nodes before `baton init`, and"
              + " each record's three copies go to different zones.")
  String zone;

  @Option(
      names = "--ready-port",
      paramLabel = "PORT",
      converter = Flags.PortConverter.class,
      description =
          "Answer GET /readyz on this port, in plain HTTP: 200 once this node has caught up, so that"
              + " another may be stopped, and otherwise 503.")
  Integer readyPort;

  @ArgGroup(exclusive = false)
  PeerFiles peerFiles;

  @Option(
      names = "--open",
      description =
          "Let other hosts in without a certificate or a password. Any of them can then read all"
              + " data, and run code on the workers.")
  boolean open;

  @Override
  public Integer call() throws Exception {
    if (nodes.size() < 3 || Set.copyOf(nodes).size() < nodes.size()) {
      throw new UsageException("--log must list at least three different nodes.");
    }
    if (!nodes.contains(address)) {
      throw new UsageException("--address " + address + " must be one of the nodes in --log.");
    }
    Properties kafka = KafkaProperties.read(overrides, KafkaConfig.configDef());
    if (peerFiles != null) {
      peerFiles.forLogNode(kafka).forEach(kafka::putIfAbsent);
    }
    if (zone != null) {
      kafka.setProperty("broker.rack", zone);
    }
    var settings =
        new LogNodeSettings(nodes, nodes.indexOf(address), folder.toAbsolutePath(), kafka);
    HostNames.await(address, nodes);
    try {
      settings.openListener().ifPresent(this::requireConsent);
      if (peerFiles == null && !open) {
        PeerFiles.requireNoneNeededOnLoopback();
      }
      if (peerFiles == null && settings.mayRestrictAccess()) {
        // Records never take a way that is less guarded than Kafka's own.
        throw new UsageException(
            "--kafka-config guards Kafka, so the log nodes could not give each other the records"
                + " that mend a damaged file. Give every log node --peer-cert, --peer-key and"
                + " --peer-ca, which guard that way too.");
      }
      Flags.requireFreePorts(address, LogNodePorts.COUNT);
      Optional<PeerTls> tls = peerFiles == null ? Optional.empty() : Optional.of(peerFiles.load());
      LogNode node = new LogNode(settings, tls);
      if (readyPort != null) {
        ReadinessServer.serve(readyAddress(), node::whyNotReady);
      }
      node.run();
    } catch (KafkaException failure) {
      throw new UsageException(
          "Kafka cannot run in " + folder + ": " + failure.getMessage(), failure);
    }
    return 0;
  }

  private Address readyAddress() {
    if (readyPort >= address.port() && readyPort < address.port() + LogNodePorts.COUNT) {
      throw new UsageException(
          "--ready-port must not be the port of --address, or one of the next two.");
    }
    Address ready = new Address(address.host(), readyPort);
    Flags.requireFreePorts(ready, 1);
    return ready;
  }

  private void requireConsent(String listener) {
    if (!open) {
      throw new UsageException(
          "Any host could use %s without a certificate or a password; give --peer-cert, or --open to go without."
              .formatted(listener));
    }
    LoggerFactory.getLogger(LogCommand.class)
        .warn(
            "Whoever reaches {} can read all data and run code on the workers, without any token",
            listener);
  }
}
