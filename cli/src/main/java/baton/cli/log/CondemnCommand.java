package baton.cli.log;

import baton.cli.Mistake;
import baton.engine.cluster.Operator;
import baton.engine.cluster.port.Log;
import baton.engine.cluster.port.LogUnavailable;
import baton.server.filelog.FileLog;
import baton.server.files.FolderLock;
import baton.server.kafka.KafkaLog;
import baton.server.net.Address;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code baton condemn}. It goes to the log, since no worker may live long enough to answer. */
@Command(
    name = "condemn",
    description = "A last resort: aborts the request at a position of a batch that never settled.")
public final class CondemnCommand implements Callable<Integer> {
  @Parameters(paramLabel = "POSITION")
  long position;

  @ArgGroup(multiplicity = "1")
  Place place;

  @Mixin TopicOptions topic = new TopicOptions();

  static final class Place {
    @Option(
        names = {"--log", "--kafka"},
        split = ",",
        paramLabel = "HOST:PORT",
        description = "The cluster's log nodes.")
    List<Address> logNodes;

    @Option(names = "--dir", paramLabel = "DIR", description = "The data of a stopped `baton dev`.")
    Path folder;
  }

  @Override
  public Integer call() throws IOException {
    if (place.folder == null) {
      try (KafkaLog log = new KafkaLog(topic.at(place.logNodes))) {
        condemnIn(log);
      }
    } else if (Files.isDirectory(place.folder.resolve("log"))) {
      try (Closeable _ = FolderLock.take(place.folder)) {
        condemnIn(new FileLog(place.folder.resolve("log")));
      }
    } else {
      throw new Mistake(place.folder + " is not a folder of `baton dev`; a cluster needs --log.");
    }
    System.out.println("The request at position " + position + " will abort without running.");
    return 0;
  }

  private void condemnIn(Log log) {
    try {
      Optional<String> refusal = Operator.condemn(log, position);
      if (refusal.isPresent()) {
        throw new Mistake(refusal.get());
      }
    } catch (LogUnavailable e) {
      throw new Mistake("The log does not answer: " + e.getMessage(), e);
    }
  }
}
