package baton.cli.cluster;

import baton.command.UsageException;
import baton.engine.cluster.membership.Founding;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.files.DurableFiles;
import baton.server.kafka.KafkaLog;
import baton.server.kafka.KafkaSettings;
import baton.server.kafka.Topic;
import baton.server.worker.Founder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;

/**
 * What {@code cluster up} does in place of {@code baton init}. It founds a cluster only for a new
 * folder that holds the log too, since any other empty log may be a lost one. A file marks the
 * folder until that is done, so that a first start which was interrupted can be run again.
 */
record FirstStart(ClusterFolder folder) {
  private static final String MARK = "baton-new-cluster";

  /** Call it before anything is kept in the folder. */
  static boolean isUnused(ClusterFolder folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder.path())) {
      return paths
          .map(path -> path.getFileName().toString())
          .noneMatch(name -> name.matches("cluster(-settings)?\\.json|(log|worker)-\\d+"));
    }
  }

  void begin() throws IOException {
    Files.createDirectories(mark().getParent());
    DurableFiles.replace(mark(), "");
  }

  /** Leaves the founding to {@code baton init} or {@code baton restore}. */
  void end() throws IOException {
    if (Files.deleteIfExists(mark())) {
      DurableFiles.sync(mark().getParent());
    }
  }

  boolean isUnfinished() {
    return Files.exists(mark());
  }

  /** Returns false if the log already had a cluster, which the workers then join. */
  boolean finish(KafkaSettings kafka, Path jar, Instant deadline)
      throws IOException, InterruptedException {
    boolean hasFounded;
    try {
      Topic.prepare(kafka);
      try (KafkaLog log = new KafkaLog(kafka)) {
        hasFounded =
            Founder.foundIfEmpty(
                log, Files.readAllBytes(jar), Duration.between(Instant.now(), deadline));
      }
    } catch (LogUnavailable failure) {
      throw new UsageException("Cannot use " + kafka + ": " + failure.getMessage(), failure);
    }
    end();
    return hasFounded;
  }

  /** A log that does not answer is not known to be empty. */
  static boolean isEmpty(KafkaSettings kafka) throws InterruptedException {
    if (Topic.isMissing(kafka)) {
      return true;
    }
    try (KafkaLog log = new KafkaLog(kafka)) {
      return Founding.isEmpty(log);
    } catch (LogUnavailable _) {
      return false;
    }
  }

  /** Others may have filled the log after an interruption, so the mark is lost with that. */
  private Path mark() {
    return folder.dataOf("log-0").resolve(MARK);
  }
}
