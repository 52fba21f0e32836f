package baton.cli.remote;

import baton.cli.consume.TopicConsumer;
import baton.client.BatonClient;
import baton.client.ClientSettings;
import baton.command.KafkaProperties;
import baton.command.TokenFiles;
import baton.command.UsageException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Properties;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton consume}. */
@Command(
    name = "consume",
    description =
        "Runs a workflow on each record of a Kafka topic, exactly once and in its partition's order.")
public final class ConsumeCommand implements Callable<Integer> {
  /** As they are typed. */
  enum FailedRecords {
    list,
    retry,
    forget
  }

  @Parameters(paramLabel = "Class.method", description = "A static workflow that takes a Records.")
  String workflow;

  @Option(names = "--topic", required = true, paramLabel = "NAME", description = "The topic.")
  String topic;

  @Option(
      names = "--brokers",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "Some of its brokers.")
  String brokers;

  @Option(
      names = "--kafka-config",
      paramLabel = "FILE",
      description = "Properties for Kafka's client, such as those of TLS or SASL.")
  Path kafkaConfig;

  @Option(names = "--once", description = "End after the records that the topic has now.")
  boolean isOnce;

  @Option(
      names = "--skip-lost",
      description =
          "Go on if Kafka has dropped records that never ran, or has lost a partition's end.")
  boolean skipsLost;

  @Option(
      names = "--failed",
      paramLabel = "list|retry|forget",
      description = "Instead, do that with the records that have failed.")
  FailedRecords failed;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String[] classAndMethod = workflow.split("\\.", -1);
    if (classAndMethod.length != 2 || workflow.contains("/")) {
      throw new UsageException("Name the workflow as Class.method.");
    }
    Duration timeout = connection.timeout(Duration.ofSeconds(30));
    ClientSettings settings = connection.settings(TokenFiles.CALL_VARIABLE).withDeadline(timeout);
    PrintWriter notes = spec.commandLine().getErr();
    try (BatonClient client = new BatonClient(settings);
        TopicConsumer consumer =
            new TopicConsumer(
                kafkaSettings(),
                topic,
                /* waitsForKafka= */ !isOnce && failed == null,
                client,
                classAndMethod[0],
                classAndMethod[1],
                note -> notes.println(PrintedText.ofKey(note)))) {
      return run(consumer) ? 0 : 1;
    } catch (KafkaException failure) {
      Throwable reason = failure.getCause() == null ? failure : failure.getCause();
      throw new UsageException(
          "Cannot read the topic %s at %s: %s".formatted(topic, brokers, reason.getMessage()),
          failure);
    }
  }

  private boolean run(TopicConsumer consumer) throws InterruptedException {
    switch (failed) {
      case null -> consumer.feed(isOnce, skipsLost);
      case list ->
          consumer.listFailed(
              line -> spec.commandLine().getOut().println(PrintedText.ofJson(line)));
      case forget -> consumer.forgetFailed();
      case retry -> {
        return consumer.retryFailed();
      }
    }
    return true;
  }

  private Properties kafkaSettings() throws IOException {
    Properties settings = KafkaProperties.forClient(kafkaConfig);
    settings.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, brokers);
    return settings;
  }
}
