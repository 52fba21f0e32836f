package baton.cli;

import static baton.cli.DevProcess.request;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code baton consume} from a real Kafka into a cluster. */
@Tag("processes")
@Timeout(600)
@EnabledIfSystemProperty(named = "baton.long", matches = "true")
class ConsumeTest {
  private static final String SOURCE =
      """
      import baton.*;
      import java.util.*;
      public class Box extends Entity {
        record Item(int number, String needs) {}
        final List<Integer> numbers = new ArrayList<>();
        Box(String key) { super(key); }
        void add(int number) { numbers.add(number); }
        @Workflow public List<Integer> numbers() { return new ArrayList<>(numbers); }
        @Workflow public static void open(String key) { new Box(key); }
        @Workflow public static int other(Records<Item> records) { return 0; }
        @Workflow public static Records.Progress fill(Records<Item> records) {
          String name = find(Box.class, records.topic() + "renamed").isPresent() ? "again" : "boxes";
          return records.consume(name, each -> {
            Box box = find(Box.class, each.key()).orElseGet(() -> new Box(each.key()));
            box.add(each.value() == null ? -1 : each.value().number());
            if (each.value() != null && each.value().needs() != null) get(Box.class, each.value().needs());
          });
        }
      }
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path folder;

  private static ClusterProcesses nodes;
  private static KafkaServer kafka;
  private static Admin admin;

  private final String topic = "t" + UUID.randomUUID();
  private final List<Process> processes = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    Path application = Files.createDirectories(folder.resolve("app"));
    Files.writeString(application.resolve("Box.java"), SOURCE);
    kafka = new KafkaServer(folder.resolve("kafka"));
    nodes = new ClusterProcesses(application, folder.resolve("cluster"));
    nodes.up();
    admin =
        Admin.create(
            Map.of("bootstrap.servers", kafka.address(), "default.api.timeout.ms", 300_000));
  }

  @AfterAll
  static void stopCluster() {
    if (admin != null) {
      admin.close();
    }
    kafka.close();
    nodes.close();
  }

  @AfterEach
  void killConsumers() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    processes.clear();
  }

  @Test
  void eachRecordRunsOnceAndInOrderThroughKillsRivalsAndANewPartition() throws Exception {
    createTopic(3);
    startConsumer();
    try (var producer = producer(Map.of())) {
      for (int round = 0; round < 40; round++) {
        for (int i = 0; i < 500; i++) {
          int box = i % 25;
          send(producer, box % 3, "b" + box, "{\"number\":" + (20 * round + i / 25) + "}");
        }
        producer.flush();
        if (round % 10 == 3) {
          int least = 20 * round;
          Await.until(() -> numbersIn("b0").size() > least);
        } else if (round == 4 || round == 24) {
          killConsumers();
          startConsumer();
          startConsumer();
        } else if (round == 14) {
          nodes.kill("worker-1");
        } else if (round == 28) {
          kafka.close();
          kafka.start();
        }
      }
    }
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(4))).all().get();
    try (var producer = producer(Map.of())) {
      send(producer, 3, "late", "{\"number\":7}");
    }
    Await.until(() -> numbersIn("late").equals(List.of(7)));
    consumeOnce();

    for (int box = 0; box < 25; box++) {
      assertThat(numbersIn("b" + box)).isEqualTo(IntStream.range(0, 800).boxed().toList());
    }
    assertThat(failed()).isEmpty();
  }

  @Test
  void aRecordThatFailsIsListedAloneAndCanBeRetriedOnce() throws Exception {
    createTopic(1);
    try (var producer = producer(Map.of())) {
      send(producer, 0, "a", "{\"number\":0}");
      send(producer, 0, "a", "{\"number\":1,\"needs\":\"" + topic + "missing\"}");
      send(producer, 0, "a", "{\"number\":2}");
      send(producer, 0, "a", "{\"number\":3}, \"key\":\"b\"");
      send(producer, 0, "a", "{\"number\":\"four\"}");
      var _ = producer.send(new ProducerRecord<>(topic, 0, new byte[] {-1}, "{}".getBytes(UTF_8)));
      send(producer, 0, "a", "\"" + "x".repeat(950_000) + "\"");
      send(producer, 0, "a", null);
      send(producer, 0, "a", "{\"new\":{\"number\":[9]},\"number\":8,\"needs\":null}");
    }

    assertThat(consumeOnce()).contains("Offset 1 of partition 0 has failed: baton.NotFound");
    assertThat(numbersIn("a")).containsExactly(0, 2, -1, 8);
    assertThat(failed()).containsExactly(1, 3, 4, 5, 6);

    nodes.call(List.of(request(topic, "Box", "open", topic + "missing")));
    for (int turn = 0; turn < 2; turn++) {
      assertThat(consume("Box.fill", "--failed", "retry").status()).isOne();
      assertThat(numbersIn("a")).containsExactly(0, 2, -1, 8, 1);
      assertThat(failed()).containsExactly(3, 4, 5, 6);
    }
    assertThat(consume("Box.fill", "--failed", "forget").status()).isZero();
    assertThat(failed()).isEmpty();
  }

  @Test
  void whatAProducerAbortedNeverRuns() throws Exception {
    createTopic(1);
    try (var producer = producer(Map.of("transactional.id", topic))) {
      producer.initTransactions();
      for (int number = 0; number < 4; number++) {
        producer.beginTransaction();
        send(producer, 0, "a", "{\"number\":" + number + "}");
        producer.flush();
        if (number % 2 == 0) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }

    // A broker writes a transaction's marker after it has answered the producer.
    Await.until(() -> consumeOnce().isEmpty() && numbersIn("a").size() >= 2);
    assertThat(numbersIn("a")).containsExactly(0, 2);
  }

  @Test
  void lostRecordsAnotherTopicOfTheNameAndMistakesStopIt() throws Exception {
    assertThat(consume("Box.fill", "--once").errors()).contains("Cannot read the topic");
    createTopic(1);
    assertThat(consume("Box.other", "--once").errors()).contains("return what its consume gives");
    assertThat(consume("Box.open", "--once").errors()).contains("must take only a Records");
    assertThat(consume("Box.none", "--once").errors()).contains("rejected");
    consumeOnce();
    try (var producer = producer(Map.of())) {
      IntStream.range(0, 3).forEach(i -> send(producer, 0, "a", "{\"number\":" + i + "}"));
    }
    dropBefore(0, 2);

    assertThat(consume("Box.fill", "--once").errors()).contains("--skip-lost");
    assertThat(consume("Box.fill", "--once", "--skip-lost").status()).isZero();
    assertThat(numbersIn("a")).containsExactly(2);
    assertThat(failed()).containsExactly(0);

    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(1);
    Await.until(() -> consume("Box.fill", "--once").errors().contains("of another topic named"));
  }

  @Test
  void offsetsThatKafkaHasGivenToOtherRecordsStopItUntilItMayGoBack() throws Exception {
    createTopic(1);
    sendNumbers(0, "a", 0, 2);
    long keptBytes = Files.size(kafka.firstSegmentOf(topic));
    sendNumbers(0, "a", 2, 4);
    try (var producer = producer(Map.of())) {
      send(producer, 0, "a", "{\"number\":\"four\"}");
    }
    consumeOnce();

    kafka.close();
    try (var segment = FileChannel.open(kafka.firstSegmentOf(topic), StandardOpenOption.WRITE)) {
      segment.truncate(keptBytes);
    }
    kafka.start();
    sendNumbers(0, "a", 10, 13);

    assertThat(consume("Box.fill", "--once").errors()).contains("from 2 on", "--skip-lost");
    sendNumbers(0, "a", 13, 15);
    assertThat(consume("Box.fill", "--once").errors()).contains("from 2 on", "--skip-lost");
    assertThat(consume("Box.fill", "--failed", "retry").errors()).contains("another record");
    assertThat(numbersIn("a")).containsExactly(0, 1, 2, 3);

    assertThat(consume("Box.fill", "--once", "--skip-lost").errors()).contains("lost offset 4");
    assertThat(numbersIn("a")).containsExactly(0, 1, 2, 3, 10, 11, 12, 13, 14);
    assertThat(failed()).isEmpty();
  }

  @Test
  void aPausedCommandRunsNoRecordOfAnotherTopicOfTheName() throws Exception {
    createTopic(1);
    sendNumbers(0, "a", 0, 2);
    startConsumer();
    Await.until(() -> numbersIn("a").size() == 2);

    signalConsumer("STOP");
    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(1);
    sendNumbers(0, "a", 10, 20);
    signalConsumer("CONT");

    assertThat(processes.getFirst().waitFor()).isOne();
    assertThat(numbersIn("a")).containsExactly(0, 1);
  }

  @Test
  void aNewNameBeginsEveryQuietPartitionAtItsOldestRecord() throws Exception {
    createTopic(2);
    sendNumbers(0, "a", 0, 2);
    sendNumbers(1, "b", 0, 3);
    startConsumer();
    Await.until(() -> numbersIn("a").size() == 2 && numbersIn("b").size() == 3);
    dropBefore(1, 2);

    nodes.call(List.of(request(topic, "Box", "open", topic + "renamed")));

    Await.until(
        () ->
            !processes.getFirst().isAlive()
                || (numbersIn("a").size() == 4 && numbersIn("b").size() == 4));
    assertThat(numbersIn("a")).containsExactly(0, 1, 0, 1);
    assertThat(numbersIn("b")).containsExactly(0, 1, 2, 2);
  }

  @Test
  void itWaitsForABrokerThatIsDownAsItStarts() throws Exception {
    createTopic(1);
    sendNumbers(0, "a", 0, 1);
    Path output = folder.resolve(topic + ".txt");
    Path settings = folder.resolve("impatient");
    Files.writeString(settings, "request.timeout.ms=5000\ndefault.api.timeout.ms=5000");
    List<Object> words = wordsFor("Box.fill");
    words.addAll(List.of("--kafka-config", settings));

    kafka.close();
    processes.add(Commands.start(output, words));
    Await.until(() -> Files.readString(output).contains("the topic"));
    kafka.start();

    Await.until(() -> !processes.getFirst().isAlive() || !numbersIn("a").isEmpty());
    assertThat(numbersIn("a")).containsExactly(0);
  }

  @Test
  void aLaterPartitionIsOwedAllItsRecords() throws Exception {
    createTopic(1);
    consumeOnce();
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    sendNumbers(1, "b", 0, 3);
    dropBefore(1, 2);

    assertThat(consume("Box.fill", "--once").errors()).contains("0 to 1 of partition 1");
    assertThat(numbersIn("b")).isEmpty();
  }

  @Test
  void itFollowsARestoreThoughNoNewRecordComes() throws Exception {
    createTopic(1);
    int port = FreePorts.run(1);
    Path backup = folder.resolve("backup");
    List<Object> words = new ArrayList<>(List.of("consume", "Box.fill", "--topic", topic));
    words.addAll(List.of("--brokers", kafka.address(), "--url", "http://127.0.0.1:" + port));
    words.addAll(List.of("--timeout", 300));
    try (var producer = producer(Map.of());
        DevProcess dev = new DevProcess(port, folder.resolve("app"), folder.resolve("first"))) {
      processes.add(Commands.start(folder.resolve(topic + ".txt"), words));
      send(producer, 0, "a", "{\"number\":0}");
      Await.until(() -> numbersIn(dev, "a").size() == 1);
      assertThat(Commands.run("backup", "--log", folder.resolve("first"), "-o", backup).status())
          .isZero();
      send(producer, 0, "a", "{\"number\":1}");
      Await.until(() -> numbersIn(dev, "a").size() == 2);
    }

    assertThat(Commands.run("restore", backup, "--log", folder.resolve("second")).status())
        .isZero();
    try (DevProcess dev = new DevProcess(port, folder.resolve("app"), folder.resolve("second"))) {
      Await.until(() -> numbersIn(dev, "a").size() > 1 || !processes.getFirst().isAlive());
      assertThat(numbersIn(dev, "a")).containsExactly(0, 1);
    }
  }

  /** Returns once the broker knows it. */
  private void createTopic(int partitionCount) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitionCount, (short) 1))).all().get();
    try (var producer = producer(Map.of())) {
      assertThat(producer.partitionsFor(topic)).hasSize(partitionCount);
    }
  }

  private void sendNumbers(int partition, String box, int from, int to) throws Exception {
    try (var producer = producer(Map.of())) {
      IntStream.range(from, to)
          .forEach(number -> send(producer, partition, box, "{\"number\":" + number + "}"));
    }
  }

  private void dropBefore(int partition, long offset) throws Exception {
    var dropped =
        Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset));
    admin.deleteRecords(dropped).all().get();
  }

  private void signalConsumer(String signal) throws Exception {
    String command = "kill -%s %d".formatted(signal, processes.getFirst().pid());
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private KafkaProducer<byte[], byte[]> producer(Map<String, Object> more) throws Exception {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", kafka.address());
    settings.putAll(Map.of("max.block.ms", 300_000, "delivery.timeout.ms", 300_000));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private void send(KafkaProducer<byte[], byte[]> to, int partition, String box, String value) {
    byte[] bytes = value == null ? null : value.getBytes(UTF_8);
    var _ = to.send(new ProducerRecord<>(topic, partition, (topic + box).getBytes(UTF_8), bytes));
  }

  private List<Integer> numbersIn(String box) throws Exception {
    return numbersIn(nodes, box);
  }

  private List<Integer> numbersIn(WorkerEndpoint worker, String box) throws Exception {
    JsonNode reply =
        worker.call(
            List.of(request(UUID.randomUUID().toString(), "Box/" + topic + box, "numbers")));
    return reply.at("/0/result").valueStream().map(JsonNode::asInt).toList();
  }

  private List<Integer> failed() throws Exception {
    String[] words = {
      "consume", "Box.fill", "--topic", topic, "--brokers", kafka.address(), "--failed", "list"
    };
    List<Integer> offsets = new ArrayList<>();
    for (String line : Commands.outputAt(nodes.url(), words).lines().toList()) {
      offsets.add(WorkerEndpoint.JSON.readTree(line).path("offset").asInt());
    }
    return offsets;
  }

  /** Returns its notes. */
  private String consumeOnce() throws Exception {
    Commands.Outcome outcome = consume("Box.fill", "--once");
    assertThat(outcome.status()).as("%s", outcome.errors()).isZero();
    return outcome.errors();
  }

  private Commands.Outcome consume(String workflow, String... flags) throws Exception {
    List<Object> words = wordsFor(workflow);
    words.addAll(List.of(flags));
    return Commands.run(words.toArray());
  }

  private void startConsumer() throws Exception {
    processes.add(Commands.start(folder.resolve(topic + ".txt"), wordsFor("Box.fill")));
  }

  private List<Object> wordsFor(String workflow) throws Exception {
    List<Object> words = new ArrayList<>(List.of("consume", workflow, "--topic", topic));
    words.addAll(List.of("--brokers", kafka.address(), "--url", nodes.url(), "--timeout", 300));
    return words;
  }
}
