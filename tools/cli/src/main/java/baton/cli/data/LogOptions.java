package baton.cli.data;

import baton.cli.cluster.ClusterFolder;
import baton.command.Flags;
import baton.command.TopicOptions;
import baton.command.UsageException;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.archive.LogReader;
import baton.server.archive.LogTrimmed;
import baton.server.filelog.FileLog;
import baton.server.filelog.FileLogView;
import baton.server.files.FolderLock;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import baton.server.net.Address;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The flags that name a log: Kafka's, or the one in the data folder of {@code baton dev}. */
final class LogOptions {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  interface Work<S, T> {
    T with(S subject) throws IOException;
  }

  interface Writing<T> {
    T to(Log log) throws IOException, InterruptedException;
  }

  @Option(
      names = {"--log", "--kafka"},
      required = true,
      paramLabel = "LOG",
      description = "The log nodes, as HOST:PORT,..., or the --dir of `baton dev`.")
  String where;

  @Mixin TopicOptions topic = new TopicOptions();
  @Mixin BucketOptions bucket = new BucketOptions();

  <T> T read(Work<LogReader, T> work) throws IOException {
    try {
      if (isKafka()) {
        try (KafkaLog log = new KafkaLog(kafka(), bucket.open())) {
          return work.with(new LogReader(log, TIMEOUT));
        }
      }
      requireNoBucket();
      if (!Files.isDirectory(logFolder())) {
        throw new UsageException(
            where + " is neither HOST:PORT nor the data folder of `baton dev`.");
      }
      try (FileLogView log = new FileLogView(logFolder())) {
        return work.with(new LogReader(log, TIMEOUT));
      }
    } catch (LogUnavailable failure) {
      throw unusable(failure);
    } catch (LogTrimmed trimmed) {
      throw new UsageException(
          "The log was trimmed faster than it was read; raise keepFeedSeconds.", trimmed);
    }
  }

  <T> T write(Writing<T> work) throws IOException, InterruptedException {
    try {
      if (isKafka()) {
        Topic.prepare(kafka());
        try (KafkaLog log = new KafkaLog(kafka(), bucket.open())) {
          return work.to(log);
        }
      }
      requireNoBucket();
      if (!Files.exists(Path.of(where)) && where.matches("[^/]*[,:].*|.*:\\d+[,/ ]*")) {
        throw new UsageException(
            where + " is neither HOST:PORT,... nor a likely name for a new folder.");
      }
      if (ClusterFolder.holdsOnlyACluster(logFolder().getParent())) {
        throw new UsageException(
            where + " is the folder of a cluster. Give --log its log nodes, as HOST:PORT,...");
      }
      try (Closeable _ = FolderLock.take(logFolder().getParent());
          FileLog log = new FileLog(logFolder())) {
        return work.to(log);
      }
    } catch (LogUnavailable failure) {
      throw unusable(failure);
    }
  }

  /** Such a word names a new folder, but may be a host whose port was left out. */
  boolean isBareNewName() {
    return !isKafka() && !where.contains("/") && !Files.exists(Path.of(where));
  }

  private void requireNoBucket() {
    if (bucket.isGiven()) {
      throw new UsageException(
          "The log of `baton dev` keeps its bases itself; leave out --bucket.");
    }
  }

  private boolean isKafka() {
    return where.matches("[^/]*:\\d+");
  }

  /**
   * The folder means what it does to {@code baton dev}, unless it already is the log within one.
   */
  private Path logFolder() throws IOException {
    Path given = Flags.path(where).toAbsolutePath();
    return given.endsWith("log") && ClusterFolder.isInnerLog(given) ? given : given.resolve("log");
  }

  private KafkaSettings kafka() throws IOException {
    try {
      return topic.at(Stream.of(where.split(",", -1)).map(Address::parse).toList());
    } catch (IllegalArgumentException wrong) {
      throw new UsageException(wrong.getMessage() + ".", wrong);
    }
  }

  private UsageException unusable(LogUnavailable failure) {
    return new UsageException(
        "Cannot use the log at "
            + where
            + ": "
            + failure.getMessage().replaceFirst("\\.$", "")
            + (isKafka()
                ? ". If `cluster up` printed --peer- flags, this command needs them."
                : "."),
        failure);
  }
}
