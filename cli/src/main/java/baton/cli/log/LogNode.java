package baton.cli.log;

import baton.cli.Mistake;
import baton.server.net.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.server.BrokerServer;
import kafka.server.KafkaConfig;
import kafka.server.KafkaRaftServer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.raft.DynamicVoters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.Option;

/** Starts Kafka on whatever the node's folder holds, once that cannot lose anything. */
public final class LogNode {
  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLL_MILLIS = 50;
  private static final int POLLS_BETWEEN_REMINDERS = 200;

  private final LogNodeSettings settings;
  private final KafkaConfig config;
  private final KafkaFolder folder;
  private volatile boolean running;
  private volatile boolean serving;

  public LogNode(LogNodeSettings settings) throws IOException {
    this.settings = settings;
    config = KafkaConfig.fromProps(settings.forKafka(), false);
    folder = new KafkaFolder(settings.folder());
  }

  /** True once the node has a vote and its broker takes requests. */
  public static boolean isServing(Address node) {
    return Witness.ask(node.plusPorts(2)).filter(Testimony::serving).isPresent();
  }

  /**
   * Runs until the process is told to end.
   *
   * @param trustDisk skips the question to the other nodes, on the operator's word
   */
  public void run(boolean trustDisk) throws Exception {
    Witness.serve(settings.witness(settings.self()), this::testimony);
    Scrubber scrubber = new Scrubber(folder);
    if (!trustDisk) {
      scrubber.repair();
      awaitAdmission();
    } else if (folder.clusterId().isEmpty()) {
      throw new Mistake("--trust-disk needs a folder that holds this node's data.");
    }
    running = true;
    KafkaRaftServer kafka = new KafkaRaftServer(config, Time.SYSTEM);
    Runtime.getRuntime().addShutdownHook(new Thread(kafka::shutdown, "kafka-shutdown"));
    kafka.startup();
    BrokerServer broker = brokerOf(kafka);
    folder.rememberBrokerEpoch(broker.lifecycleManager().brokerEpoch());
    awaitVote(broker);
    serving = true;
    LOG.info("Log node {} serves at {}", settings.self(), settings.nodes().get(settings.self()));
    Thread.ofPlatform().name("scrubber").daemon().start(() -> stopOnDamage(scrubber));
    kafka.awaitShutdown();
  }

  /** Readers ask only a stream's leader, so they reach a good copy only once this node is gone. */
  private static void stopOnDamage(Scrubber scrubber) {
    try {
      LOG.error("{} is damaged; start this node again, and it will rebuild", scrubber.patrol());
    } catch (IOException | InterruptedException failure) {
      LOG.error("This node cannot read its own disk", failure);
    }
    Runtime.getRuntime().halt(1);
  }

  private Testimony testimony() throws IOException {
    return new Testimony(
        folder.clusterId(),
        folder.progress(),
        folder.election(),
        running,
        folder.isVoting(),
        serving);
  }

  private void awaitAdmission() throws Exception {
    List<Testimony> nodes = hearAll();
    Admission admission = Admission.after(settings.self(), nodes);
    String clusterId = agreedClusterId(nodes);
    if (folder.clusterId().isEmpty()) {
      format(clusterId, admission.isFirstStart());
      nodes = hearAll();
    }
    if (admission.isCurrent(nodes)) {
      folder.vouchForBroker();
    } else {
      folder.distrustBroker();
    }
    for (int polls = 1; !admission.admits(nodes); polls++) {
      if (polls % POLLS_BETWEEN_REMINDERS == 0) {
        LOG.warn("This disk is behind; waiting until the other log nodes agree before voting");
      }
      Thread.sleep(POLL_MILLIS);
      nodes = hearAll();
    }
  }

  private List<Testimony> hearAll() throws IOException, InterruptedException {
    List<Testimony> nodes = new ArrayList<>();
    for (int polls = 1; nodes.size() < settings.nodes().size(); polls++) {
      int node = nodes.size();
      Optional<Testimony> answer =
          node == settings.self() ? Optional.of(testimony()) : Witness.ask(settings.witness(node));
      answer.ifPresent(nodes::add);
      if (answer.isEmpty()) {
        if (polls % POLLS_BETWEEN_REMINDERS == 0) {
          LOG.warn(
              "Waiting for the log node at {}, which may know of writes that this disk lacks. Start"
                  + " it, on an empty folder if need be, or restart this one with --trust-disk.",
              settings.nodes().get(node));
        }
        Thread.sleep(POLL_MILLIS);
      }
    }
    return nodes;
  }

  private String agreedClusterId(List<Testimony> nodes) {
    List<String> known =
        nodes.stream().map(Testimony::clusterId).filter(id -> !id.isEmpty()).distinct().toList();
    if (known.size() > 1) {
      throw new Mistake("The log nodes " + settings.nodes() + " hold data of different clusters.");
    }
    return known.isEmpty() ? derivedId(-1).toString() : known.getFirst();
  }

  /** Every founder works out the same IDs, so that none has to be passed around. */
  private Uuid derivedId(int node) {
    return new Uuid(
        0xBA70L << 32 | Integer.toUnsignedLong(settings.nodes().toString().hashCode()), node + 2L);
  }

  private void format(String clusterId, boolean founder) throws Exception {
    Formatter formatter =
        new Formatter()
            .setPrintStream(new PrintStream(OutputStream.nullOutputStream()))
            .setNodeId(settings.self())
            .setClusterId(clusterId)
            .addDirectory(settings.folder().toString())
            .setMetadataLogDirectory(settings.folder().toString())
            .setControllerListenerName(LogNodeSettings.CONTROLLER_LISTENER)
            .setHasDynamicQuorum(true);
    if (founder) {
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

  private void awaitVote(BrokerServer broker) throws IOException, InterruptedException {
    while (!folder.isVoting()) {
      String state =
          broker.sharedServer().metrics().metrics().entrySet().stream()
              .filter(metric -> metric.getKey().name().equals("current-state"))
              .map(metric -> metric.getValue().metricValue().toString())
              .findAny()
              .orElseThrow();
      if (state.equals("follower") || state.equals("leader")) {
        folder.markVoting();
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  /** Kafka has no public way to the broker's epoch. */
  private static BrokerServer brokerOf(KafkaRaftServer kafka) throws ReflectiveOperationException {
    Field field = KafkaRaftServer.class.getDeclaredField("broker");
    field.setAccessible(true);
    return (BrokerServer) ((Option<?>) field.get(kafka)).get();
  }
}
