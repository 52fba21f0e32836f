package baton.lognode.folder;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import baton.server.files.DurableFiles;
import baton.server.kafka.SpoolTopic;
import baton.server.kafka.status.Holdings.Replica;
import baton.server.kafka.status.StreamId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The folder of one replica, which Kafka names after its topic and partition. */
record ReplicaFolder(Path folder) {
  private static final String BEFORE_TOPIC_ID = "version: 0\ntopic_id: ";
  private static final Pattern TOPIC_ID = Pattern.compile(BEFORE_TOPIC_ID + "([\\w-]{22})\n?");

  String topic() {
    String name = folder.getFileName().toString();
    return name.substring(0, name.lastIndexOf('-'));
  }

  boolean isSpool() {
    return SpoolTopic.isNamed(topic());
  }

  Path topicIdFile() {
    return folder.resolve("partition.metadata");
  }

  /** Empty if the file is missing, or does not parse. */
  Optional<String> topicId() {
    try {
      Matcher text = TOPIC_ID.matcher(Files.readString(topicIdFile(), ISO_8859_1));
      return text.matches() ? Optional.of(text.group(1)) : Optional.empty();
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  void writeTopicId(String id) throws IOException {
    DurableFiles.replace(topicIdFile(), BEFORE_TOPIC_ID + id);
  }

  Optional<StreamId> stream() {
    String partition = folder.getFileName().toString().substring(topic().length() + 1);
    return topicId().map(id -> new StreamId(id, Integer.parseInt(partition)));
  }

  boolean hasRecords() throws IOException {
    return KafkaFolder.segmentsOf(folder).stream()
        .anyMatch(segment -> segment.file().toFile().length() > 0);
  }

  /** That is what a lost file of records leaves behind. */
  boolean hasIndexWithoutRecords() throws IOException {
    List<Path> expected = KafkaFolder.segmentsOf(folder).stream().map(Segment::index).toList();
    return !expected.containsAll(KafkaFolder.newestFirst(folder, ".index"));
  }

  Replica survey(long trimmedOffset) throws IOException {
    List<Segment> segments = KafkaFolder.segmentsOf(folder);
    if (segments.isEmpty()) {
      return new Replica(trimmedOffset, 0, 0, 0);
    }
    long firstOffset = segments.getFirst().baseOffset();
    // Kafka renames the files that a trim has freed, and deletes them a second later.
    boolean isTrimming = !KafkaFolder.newestFirst(folder, ".log.deleted").isEmpty();
    long trimmed = isTrimming ? Math.max(trimmedOffset, firstOffset) : trimmedOffset;
    for (Segment segment : segments.reversed()) {
      Optional<Segment.End> end = segment.end();
      if (end.isPresent()) {
        return new Replica(trimmed, firstOffset, end.get().epoch(), end.get().offset());
      }
    }
    int epoch = firstOffset == 0 ? 0 : new LeaderEpochs(folder).before(firstOffset);
    return new Replica(trimmed, firstOffset, epoch, firstOffset);
  }
}
