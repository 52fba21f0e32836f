package baton.lognode;

import baton.engine.cluster.port.SpoolNote.Extent;
import baton.lognode.OwnSpool.Place;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.SpoolDoubts;
import baton.lognode.folder.SpoolFolder;
import baton.lognode.folder.SpoolRepair;
import baton.server.kafka.SpoolTopic;
import baton.server.kafka.status.SpoolRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.Replicas;

/** This node's spools, one for each log, by what the controllers say. */
final class OwnSpools {
  private final LogNodeSettings settings;
  private final KafkaFolder folder;
  private final Map<String, OwnSpool> byTopic = new ConcurrentHashMap<>();

  OwnSpools(LogNodeSettings settings, KafkaFolder folder) {
    this.settings = settings;
    this.folder = folder;
  }

  /**
   * Notes in each spool what it may have lost, before any worker can read it.
   *
   * @param image one in which the last run's broker is fenced
   */
  void openBeforeTheBroker(MetadataImage image, boolean isTrusted) throws IOException {
    SpoolDoubts doubts = new SpoolDoubts(folder);
    for (Place place : placesIn(image)) {
      SpoolFolder files = filesOf(place);
      if (!files.hasFiles()) {
        doubts.raise(files, Extent.ANY_RECORD);
        Files.createDirectories(files.replica());
        new SpoolRepair(files).run(); // Kafka would drop a note below the last trim.
      }
      Extent found = judge(doubts, files);
      int lastEpoch =
          image.topics().getPartition(place.topicId(), place.partition().partition()).leaderEpoch;
      OwnSpool spool = new OwnSpool(place, lastEpoch + 1);
      try (var appender = files.openForAppends(place.topicId().toString())) {
        if (found != Extent.NONE || isTrusted) {
          spool.noteStart(appender, found, isTrusted);
        }
      }
      byTopic.put(place.partition().topic(), spool);
    }
    doubts.clear();
  }

  private Extent judge(SpoolDoubts doubts, SpoolFolder files) throws IOException {
    try {
      return doubts.of(files, settings.self(), settings.graceTicks());
    } catch (NoSuchFileException _) {
      return judge(doubts, files); // The controller has just deleted one of its old files.
    }
  }

  /** Call it often while the broker runs. */
  void follow(RunningKafka kafka) throws IOException {
    List<Place> places = placesIn(kafka.image());
    byTopic.values().removeIf(spool -> !places.contains(spool.place));
    for (Place place : places) {
      if (kafka.spool(place.partition()).orElse(null) instanceof Partition replica) {
        if (!byTopic.containsKey(place.partition().topic())) {
          open(place, kafka, replica);
        }
        byTopic.get(place.partition().topic()).follow(kafka, replica);
      }
    }
  }

  /** As a rule it has just been made. If not, this disk has missed it, and has lost all. */
  private void open(Place place, RunningKafka kafka, Partition replica) throws IOException {
    int epoch = replica.getLeaderEpoch();
    OwnSpool spool = new OwnSpool(place, epoch);
    if (epoch > 0) {
      spool.note(kafka, replica, Extent.ANY_RECORD);
    }
    byTopic.put(place.partition().topic(), spool);
  }

  /**
   * A peer of 0.4.0 starts only once it has copied this spool. The page lacks what the running
   * broker has trimmed, which the files tell only seconds later.
   */
  byte[] answer(SpoolRequest request, Optional<RunningKafka> kafka) throws IOException {
    if (!(SpoolFolder.find(folder, request.topic()).orElse(null) instanceof SpoolFolder spool)) {
      return new byte[0];
    }
    long trimmedOffset =
        kafka
            .map(running -> running.replicasByName().get(spool.name()))
            .map(replica -> replica.trimmedOffset())
            .orElse(0L);
    return spool.pageFrom(Math.max(request.offset(), trimmedOffset));
  }

  private SpoolFolder filesOf(Place place) {
    return new SpoolFolder(folder, folder.resolve(place.partition().toString()));
  }

  private List<Place> placesIn(MetadataImage image) {
    int self = settings.self();
    List<Place> all = new ArrayList<>();
    for (TopicImage topic : image.topics().topicsById().values()) {
      if (SpoolTopic.isNamed(topic.name())) {
        topic
            .partitions()
            .forEach(
                (number, each) -> {
                  if (Replicas.contains(each.replicas, self)) {
                    var partition = new TopicPartition(topic.name(), number);
                    all.add(new Place(self, partition, topic.id()));
                  }
                });
      }
    }
    return all;
  }
}
