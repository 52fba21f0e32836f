package baton.lognode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import baton.command.Flags;
import baton.command.UsageException;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.Segment;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.status.LogNodePorts;
import baton.server.kafka.status.NodeStatus;
import baton.server.kafka.status.StatusServer;
import baton.server.net.Address;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Three or more real log nodes, each a process, and the ways to harm them. */
final class LogNodes implements AutoCloseable {
  private static final int BLOCK_PORTS = 16;
  private static final List<ServerSocket> CLAIMS = new ArrayList<>();

  private final Path folder;
  private final List<Address> addresses;
  private final Address spare;
  private final Process[] processes;

  /** More flags for each node that starts from now on. */
  final List<String> flags = new ArrayList<>();

  /** More variables for each node that starts from now on. */
  final Map<String, String> environment = new HashMap<>();

  /** A command that runs each node that starts from now on. */
  final List<String> wrapper = new ArrayList<>();

  LogNodes(Path folder) {
    this(folder, 3);
  }

  LogNodes(Path folder, int count) {
    this.folder = folder;
    processes = new Process[count];
    int nodePorts = count * LogNodePorts.COUNT;
    boolean isOneBlock = nodePorts + 1 + count < BLOCK_PORTS;
    int first = freePorts(isOneBlock ? nodePorts + 1 + count : nodePorts);
    spare = Address.loopback(isOneBlock ? first + nodePorts : freePorts(1 + count));
    addresses =
        IntStream.range(0, count)
            .mapToObj(node -> Address.loopback(first + node * LogNodePorts.COUNT))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  KafkaSettings settings(String topic, Properties overrides) {
    return new KafkaSettings(Flags.joined(addresses), topic, overrides);
  }

  KafkaSettings settings() {
    return settings("baton", new Properties());
  }

  void start(int... nodes) throws IOException {
    for (int node : nodes) {
      List<Object> command =
          new ArrayList<>(List.of("log", "--log", settings().bootstrapServers()));
      command.addAll(List.of("--address", addresses.get(node), "--dir", data(node)));
      command.addAll(List.of("--ready-port", readyAddress(node).port()));
      command.addAll(flags);
      processes[node] = launch(folder.resolve(node + ".out"), command);
    }
  }

  /** Nodes that start from now on have these at new addresses. */
  void readdress(int... nodes) {
    for (int node : nodes) {
      addresses.set(node, Address.loopback(freePorts(LogNodePorts.COUNT)));
    }
  }

  void rename(int node, String host) {
    addresses.set(node, new Address(host, addresses.get(node).port()));
  }

  /** Another process that takes that node's place in the list, with an empty folder. */
  Process startTwinOf(int node) throws IOException {
    List<Address> list = new ArrayList<>(addresses);
    list.set(node, Address.loopback(freePorts(LogNodePorts.COUNT)));
    return launch(
        folder.resolve("twin.out"),
        List.of(
            "log",
            "--log",
            Flags.joined(list),
            "--address",
            list.get(node),
            "--dir",
            folder.resolve("twin")));
  }

  String outputOfTwin() throws IOException {
    return Files.readString(folder.resolve("twin.out"));
  }

  private Address readyAddress(int node) {
    return spare.plusPorts(1 + node);
  }

  /** The status and the text of its answer to a probe. */
  String readiness(int node) throws InterruptedException {
    var probe =
        HttpRequest.newBuilder(URI.create("http://" + readyAddress(node) + "/readyz")).build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      var answer = client.send(probe, HttpResponse.BodyHandlers.ofString());
      return answer.statusCode() + " " + answer.body().strip();
    } catch (IOException down) {
      return "down";
    }
  }

  void awaitReady(int... nodes) throws InterruptedException {
    for (int node : nodes) {
      while (!readiness(node).equals("200 ready")) {
        requireRunning(node);
        Thread.sleep(100);
      }
    }
  }

  void stop(int node) throws InterruptedException {
    processes[node].destroy();
    processes[node].waitFor();
  }

  /** The node votes and serves, but looks for its leaders at a listener that they do not have. */
  void startWithoutCopying(int node) throws IOException {
    Address address = addresses.get(node);
    String properties =
        """
        listeners=BROKER://%s,CONTROLLER://%s,ALONE://%s
        advertised.listeners=BROKER://%1$s,CONTROLLER://%2$s,ALONE://%3$s
        listener.security.protocol.map=BROKER:PLAINTEXT,CONTROLLER:PLAINTEXT,ALONE:PLAINTEXT
        inter.broker.listener.name=ALONE
        """
            .formatted(address, LogNodePorts.controller(address), Address.loopback(freePorts(1)));
    Path file = Files.writeString(folder.resolve("alone-" + node + ".properties"), properties);
    List<String> more = List.of("--kafka-config", file.toString());
    flags.addAll(more);
    start(node);
    flags.removeAll(more);
  }

  /** What the nodes have written since they last started. */
  String output() throws IOException {
    StringBuilder all = new StringBuilder();
    for (int node = 0; node < processes.length; node++) {
      if (processes[node] != null) {
        all.append(Files.readString(folder.resolve(node + ".out")));
      }
    }
    return all.toString();
  }

  /** Returns once they all serve. */
  void startAll() throws IOException, InterruptedException {
    start(0, 1, 2);
    awaitServing(0, 1, 2);
  }

  void awaitServing(int... nodes) throws InterruptedException {
    for (int node : nodes) {
      while (!StatusServer.isServing(addresses.get(node))) {
        requireRunning(node);
        Thread.sleep(50);
      }
    }
  }

  /** Waits until the node's process is up, which is before it starts Kafka. */
  NodeStatus status(int node) throws InterruptedException {
    for (; ; Thread.sleep(50)) {
      var status = ask(node);
      if (status.isPresent()) {
        return status.get();
      }
      requireRunning(node);
    }
  }

  /** A wait for a node that has ended would only time out, and not say why. */
  private void requireRunning(int node) {
    assertThat(processes[node].isAlive())
        .as(
            () ->
                "log node %d runs; it wrote:%n%s"
                    .formatted(node, contentOf(folder.resolve(node + ".out").toFile())))
        .isTrue();
  }

  /** Waits until one of these says that it leads the controllers, and returns it. */
  int awaitController(int... nodes) throws InterruptedException {
    for (; ; Thread.sleep(50)) {
      for (int node : nodes) {
        if (status(node).election().leader() == node) {
          return node;
        }
      }
    }
  }

  void awaitOutput(String text) throws IOException, InterruptedException {
    while (!output().contains(text)) {
      Thread.sleep(50);
    }
  }

  Address address(int node) {
    return addresses.get(node);
  }

  Optional<NodeStatus> ask(int node) {
    return StatusServer.ask(LogNodePorts.status(addresses.get(node)));
  }

  void kill(int... nodes) {
    List<Process> victims = IntStream.of(nodes).mapToObj(node -> processes[node]).toList();
    victims.forEach(Process::destroyForcibly);
    victims.forEach(victim -> victim.onExit().join());
  }

  void signal(int node, String signal) throws Exception {
    shell("kill -%s %d", signal, processes[node].pid());
  }

  void copyDisk(int node) throws Exception {
    signal(node, "STOP");
    Thread.sleep(50); // Lets writes that are under way finish.
    shell("cp -a '%s' '%<s.old'", data(node));
    signal(node, "CONT");
  }

  void restoreDisk(int node) throws Exception {
    shell("rm -r '%s' && mv '%<s.old' '%<s'", data(node));
  }

  /** Puts back the copied replicas, and leaves the controller's files as they are. */
  void restoreStreams(int node) throws Exception {
    shell("cd '%s' && rm -r baton-[0-9]* && mv '%<s.old'/baton-[0-9]* .", data(node));
  }

  void trustDisk(int node) {
    assertThat(LogNodeMain.commandLine().execute("trust-disk", "--dir", data(node))).isZero();
  }

  void wipeDisk(int node) throws Exception {
    shell("rm -r '%s'", data(node));
  }

  /** Flips a bit half-way through each of the node's replicas. */
  void damageDisk(int node) throws IOException {
    for (Path replica : new KafkaFolder(Path.of(data(node))).replicas()) {
      Path segment = KafkaFolder.segmentsOf(replica).getFirst().file();
      try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
        long position = file.length() / 2 + 100;
        file.seek(position);
        int original = file.read();
        file.seek(position);
        file.write(original ^ 1);
      }
    }
  }

  List<Segment> damagedSegments() throws IOException {
    List<Segment> damaged = new ArrayList<>();
    for (int node = 0; node < 3; node++) {
      for (Path replica : new KafkaFolder(Path.of(data(node))).replicas()) {
        for (Segment segment : KafkaFolder.segmentsOf(replica)) {
          if (segment.check().damaged()) {
            damaged.add(segment);
          }
        }
      }
    }
    return damaged;
  }

  /** Has every node lead its share now, which Kafka would see to within a minute. */
  void spreadLeaders() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", settings().bootstrapServers()))) {
      admin.electLeaders(ElectionType.PREFERRED, null).partitions().get();
    }
  }

  void configure(String topic, String setting, String value) throws Exception {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    var change = new AlterConfigOp(new ConfigEntry(setting, value), AlterConfigOp.OpType.SET);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", settings().bootstrapServers()))) {
      admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    }
  }

  /** Returns once just these are in sync in every stream. */
  void awaitInSync(Integer... nodes) throws InterruptedException {
    String server = addresses.get(nodes[0]).toString();
    for (; ; Thread.sleep(100)) {
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", server))) {
        var options = new DescribeTopicsOptions().timeoutMs(1_000);
        var topics = admin.describeTopics(List.of("baton"), options).allTopicNames().get();
        if (topics.get("baton").partitions().stream()
            .map(partition -> partition.isr().stream().map(Node::id).sorted().toList())
            .allMatch(List.of(nodes)::equals)) {
          return;
        }
      } catch (ExecutionException notYet) {
        // The test's timeout ends this.
      }
    }
  }

  /** With no appends under way: returns once all three have every record. */
  void awaitEqualCopies() throws Exception {
    awaitInSync(0, 1, 2);
    while (Set.copyOf(List.of(replicaBytes(0), replicaBytes(1), replicaBytes(2))).size() > 1) {
      Thread.sleep(50);
    }
  }

  private long replicaBytes(int node) throws IOException {
    long bytes = 0;
    for (Path replica : new KafkaFolder(Path.of(data(node))).replicas()) {
      for (Segment segment : KafkaFolder.segmentsOf(replica)) {
        bytes += Files.size(segment.file());
      }
    }
    return bytes;
  }

  /** Has the first stream begin a second file, with a record whose date is later. */
  void rollSegments() throws Exception {
    Map<String, Object> client = Map.of("bootstrap.servers", settings().bootstrapServers());
    var bytes = new ByteArraySerializer();
    try (var producer = new KafkaProducer<>(client, bytes, bytes)) {
      for (int count = 0; count < 2; count++) { // Enough for an entry in the first file's index.
        producer.send(new ProducerRecord<>("baton", 0, 0L, null, new byte[8_000])).get();
      }
      producer.send(new ProducerRecord<>("baton", 0, Long.MAX_VALUE / 2, null, new byte[8])).get();
    }
  }

  long pid(int node) {
    return processes[node].pid();
  }

  int awaitExit(int node) throws InterruptedException {
    return processes[node].waitFor();
  }

  private Process launch(Path output, List<?> arguments) throws IOException {
    Path options = Path.of(System.getProperty("baton.home"), "bin", "jvm");
    List<String> command = new ArrayList<>(wrapper);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + options.resolve("common.options"));
    command.add("@" + options.resolve("log.options"));
    command.add("-XX:TieredStopAtLevel=1");
    command.addAll(
        List.of("-cp", System.getProperty("java.class.path"), LogNodeMain.class.getName()));
    arguments.forEach(argument -> command.add(argument.toString()));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("XDG_STATE_HOME", folder.resolve("state").toString());
    builder.environment().putAll(environment);
    return builder
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(output.toFile()))
        .start();
  }

  /**
   * The first of a run of free ports, below the range from which the system picks its own. They are
   * unbound until a node starts, and whenever it is down. So runs lie in fixed blocks, and a block
   * belongs to the process that has bound its last port, until that process ends.
   */
  static synchronized int freePorts(int count) {
    assertThat(count).isLessThan(BLOCK_PORTS);
    int from = Math.ceilDiv(Integer.getInteger("baton.ports.from", 10_000), BLOCK_PORTS);
    int to = Integer.getInteger("baton.ports.to", 32_000) / BLOCK_PORTS;
    for (int tries = 0; tries < 10_000; tries++) {
      int first = ThreadLocalRandom.current().nextInt(from, to) * BLOCK_PORTS;
      try {
        CLAIMS.add(new ServerSocket(first + BLOCK_PORTS - 1, 1, InetAddress.getLoopbackAddress()));
        Flags.requireFreePorts(Address.loopback(first), count);
        return first;
      } catch (IOException | UsageException taken) {
        // Try elsewhere.
      }
    }
    throw new IllegalStateException("No block of ports is free.");
  }

  private String data(int node) {
    return folder.resolve("log-" + node).toString();
  }

  private static void shell(String format, Object... arguments) throws Exception {
    Process shell = new ProcessBuilder("sh", "-c", format.formatted(arguments)).inheritIO().start();
    assertThat(shell.waitFor()).isZero();
  }

  @Override
  public void close() {
    kill(IntStream.range(0, processes.length).filter(node -> processes[node] != null).toArray());
  }

  static void create(Admin admin, NewTopic topic) throws InterruptedException {
    try {
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException failed) {
      // Kafka sends a request again if its answer is lost, and then finds its own first attempt.
      assertThat(failed).hasCauseInstanceOf(TopicExistsException.class);
    }
  }
}
