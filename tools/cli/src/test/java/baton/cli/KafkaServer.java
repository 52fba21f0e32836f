package baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;

/** One plain Kafka broker on loopback, such as a user has beside Baton. */
final class KafkaServer implements AutoCloseable {
  private final int port = FreePorts.run(2);
  private final Path folder;
  private Process process;

  KafkaServer(Path folder) throws Exception {
    this.folder = Files.createDirectories(folder);
    Files.writeString(
        folder.resolve("settings"),
        """
        process.roles=broker,controller
        node.id=0
        log.dirs=data
        listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=0@127.0.0.1:%2$d
        transaction.state.log.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        """
            .formatted(port, port + 1));
    String id = "--cluster-id=" + Uuid.randomUuid();
    assertThat(run("kafka.tools.StorageTool", "format", "-c", "settings", id).waitFor())
        .as("see %s", folder)
        .isZero();
    start();
  }

  String address() {
    return "127.0.0.1:" + port;
  }

  /** The file that has the first records of a topic's first partition. */
  Path firstSegmentOf(String topic) {
    return folder.resolve("data/%s-0/%020d.log".formatted(topic, 0));
  }

  /** Its clients wait until it serves. */
  void start() throws Exception {
    process = run("kafka.Kafka", "settings");
  }

  /** As a crash would. */
  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Process run(String... classAndArguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx1g", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"));
    command.addAll(List.of("-cp", absoluteClassPath()));
    command.addAll(List.of(classAndArguments));
    return new ProcessBuilder(command)
        .directory(folder.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(folder.resolve("output").toFile()))
        .start();
  }

  private static String absoluteClassPath() {
    return Stream.of(System.getProperty("java.class.path").split(":"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(":"));
  }
}
