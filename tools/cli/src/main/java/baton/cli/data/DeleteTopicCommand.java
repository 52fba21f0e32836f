package baton.cli.data;

import baton.command.TopicOptions;
import baton.command.UsageException;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.backup.SupersededLog;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import baton.server.net.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code baton delete-topic}. */
@Command(
    name = "delete-topic",
    description =
        "Deletes the topic that a restore into --topic has replaced, which no purge reaches.")
public final class DeleteTopicCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** Twice what a change of leader takes. */
  private static final Duration SILENCE = Duration.ofSeconds(10);

  @Parameters(paramLabel = "OLD", description = "The topic from before the restore.")
  String oldName;

  @Option(
      names = "--log",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The log nodes.")
  List<Address> nodes;

  @Mixin TopicOptions topic = new TopicOptions();

  @Option(names = "--discard", description = "Give up its requests that the restore left out.")
  boolean discards;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    KafkaSettings current = topic.at(nodes);
    KafkaSettings old = new KafkaSettings(current.bootstrapServers(), oldName, current.overrides());
    try (KafkaLog oldLog = new KafkaLog(old);
        KafkaLog currentLog = new KafkaLog(current)) {
      String oldId = Topic.idOf(old);
      Topic.requireInSync(current);
      Optional<String> reason =
          new SupersededLog(oldLog, currentLog, TIMEOUT).whyItMustStay(discards, SILENCE);
      if (reason.isPresent()) {
        throw new UsageException("The topic %s stays, since %s.".formatted(oldName, reason.get()));
      }
      Topic.delete(old, oldId);
      currentLog.eraseTrimmed();
    } catch (LogUnavailable failure) {
      throw new UsageException(
          "Cannot delete the topic %s: %s."
              .formatted(oldName, failure.getMessage().replaceFirst("\\.$", "")),
          failure);
    }
    spec.commandLine().getOut().printf("The topic %s is deleted.%n", oldName);
    return 0;
  }
}
