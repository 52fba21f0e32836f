package baton.lognode;

import baton.lognode.folder.KafkaFolder;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.raft.DynamicVoters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Formats an empty folder for Kafka: as one of the first voters of a new log, or as a node that has
 * lost its disk and must catch up before it votes.
 */
record StorageFormatter(LogNodeSettings settings, KafkaFolder folder) {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);

  void format(String clusterId, boolean isFounder) throws Exception {
    Formatter formatter =
        new Formatter()
            .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
            .setNodeId(settings.self())
            .setClusterId(clusterId)
            .addDirectory(settings.folder().toString())
            .setMetadataLogDirectory(settings.folder().toString())
            .setControllerListenerName(LogNodeSettings.CONTROLLER_LISTENER)
            .setHasDynamicQuorum(true);
    if (isFounder) {
      formatter.setInitialControllers(DynamicVoters.parse(founders()));
    } else {
      LOG.info("This folder is empty; the node will catch up before it votes");
      folder.markJoining();
    }
    formatter.run();
  }

  private String founders() {
    return IntStream.range(0, settings.nodes().size())
        .mapToObj(node -> node + "@" + settings.controller(node) + ":" + derivedId(node))
        .collect(Collectors.joining(","));
  }

  /** Each of the first nodes works out the same IDs, so that none has to be passed around. */
  private Uuid derivedId(int node) {
    return new Uuid(
        0xBA70L << 32 | Integer.toUnsignedLong(settings.nodes().toString().hashCode()), node + 2L);
  }
}
