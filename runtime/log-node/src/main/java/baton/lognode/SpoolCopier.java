package baton.lognode;

import baton.engine.cluster.port.Spool;
import baton.lognode.folder.KafkaFolder;
import baton.lognode.folder.SpoolFolder;
import baton.server.kafka.SpoolTopic;
import baton.server.kafka.status.SpoolRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.Replicas;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * At each start, adds to this node's spools every record that only its peers' have. The last
 * commits may be on two spools alone, for as long as no worker leads, and this disk may have been
 * one of the two. So a node that is in sync again has made up for whatever its disk has lost, and
 * disks can be replaced one after another.
 *
 * <p>The broker starts only once that is done for every peer that is up. The spool of one that is
 * down is copied when it comes back.
 */
final class SpoolCopier {
  static final int POLL_MILLIS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(LogNode.class);
  private static final int POLLS_BETWEEN_REMINDERS = 100;

  /** One of this node's spools, and all nodes that have one of that log. */
  private record Own(TopicPartition partition, Uuid topicId, Set<Integer> nodes) {}

  private interface Pages {
    byte[] from(long offset) throws IOException;
  }

  private interface Sink {
    void append(SimpleRecord[] records) throws IOException;
  }

  private final Peers peers;
  private final KafkaFolder folder;

  /** The peers whose spools are still to be copied. */
  private final Set<Integer> owed = ConcurrentHashMap.newKeySet();

  SpoolCopier(Peers peers, KafkaFolder folder) {
    this.peers = peers;
    this.folder = folder;
  }

  /**
   * Call it just before the broker starts.
   *
   * @param heard the peers that were up a moment ago, even if Kafka does not say so yet
   * @param admittedNanos a time at which this node's last process had ended
   */
  void copyBeforeTheBroker(RunningKafka kafka, List<Integer> heard, long admittedNanos)
      throws IOException, InterruptedException {
    owed.addAll(peers.settings().others());
    if (ownSpools(kafka.image()).isEmpty()) {
      return; // Only a trusted disk can miss a spool here, and it then copies late.
    }
    // After this, an answer of the last process helps to commit nothing that a peer gets later.
    TimeUnit.NANOSECONDS.sleep(
        admittedNanos + TimeUnit.MILLISECONDS.toNanos(Spool.COMMIT_MILLIS) - System.nanoTime());
    for (int polls = 1; polls == 1 || isBehind(kafka); polls++) {
      for (int peer : List.copyOf(owed)) {
        if (heard.contains(peer) || LeaderElector.activeBrokers(kafka.image()).contains(peer)) {
          copyFrom(peer, kafka, this::copyToFiles);
        }
      }
      if (polls % POLLS_BETWEEN_REMINDERS == 0) {
        LOG.warn("Waiting for the spools of log nodes {}, which may hold the last commits", owed);
      }
      Thread.sleep(isBehind(kafka) ? POLL_MILLIS : 0);
    }
  }

  /** Call it often while the broker runs. A leader takes such an append for a seal. */
  void copyFromThoseThatAreBack(RunningKafka kafka) throws IOException {
    for (int peer : List.copyOf(owed)) {
      copyFrom(
          peer,
          kafka,
          (spool, pages) ->
              copy(spool, pages, records -> kafka.append(spool.partition(), records)));
    }
  }

  /** Whether a peer counts as up, whose spool has not been copied. */
  boolean isBehind(RunningKafka kafka) {
    return !Collections.disjoint(owed, LeaderElector.activeBrokers(kafka.image()));
  }

  /** Without what the running broker has trimmed, which the files tell only seconds later. */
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

  private interface Copy {
    void run(Own spool, Pages pages) throws IOException;
  }

  private void copyFrom(int peer, RunningKafka kafka, Copy copy) throws IOException {
    Donors donors = new Donors(peers, folder);
    List<Own> shared = ownSpools(kafka.image());
    shared.removeIf(spool -> !spool.nodes().contains(peer));
    if (!shared.isEmpty() && peers.ask(peer, Peers.PATIENT_MILLIS).isEmpty()) {
      return;
    }
    try {
      for (Own spool : shared) {
        String topic = spool.partition().topic();
        copy.run(spool, offset -> donors.ask(peer, new SpoolRequest(topic, offset)));
      }
      owed.remove(peer);
    } catch (Donors.Unreachable failure) {
      LOG.debug("Will ask again: {}", failure.getMessage());
    }
  }

  private void copyToFiles(Own spool, Pages pages) throws IOException {
    try (var files = folderOf(spool).openForAppends(spool.topicId().toString())) {
      copy(spool, pages, files::append);
    }
  }

  /** Offsets differ from spool to spool, so a record is known by its contents. */
  private void copy(Own spool, Pages pages, Sink sink) throws IOException {
    Set<ByteBuffer> held = new HashSet<>();
    visit(folderOf(spool)::pageFrom, held, _ -> {});
    visit(pages, held, sink);
  }

  /** Adds the records' hashes to the set, and gives the sink those records that were not in it. */
  private static void visit(Pages pages, Set<ByteBuffer> held, Sink sink) throws IOException {
    long offset = 0;
    byte[] page;
    do {
      page = pages.from(offset);
      List<SimpleRecord> fresh = new ArrayList<>();
      for (RecordBatch batch : MemoryRecords.readableRecords(ByteBuffer.wrap(page)).batches()) {
        if (!batch.isValid()) {
          throw new Donors.Unreachable("A spool's records were damaged on their way", null);
        }
        for (Record record : batch) {
          if (record.hasValue() && held.add(hashOf(record.value()))) {
            fresh.add(new SimpleRecord(record));
          }
        }
        offset = batch.nextOffset();
      }
      if (!fresh.isEmpty()) {
        sink.append(fresh.toArray(SimpleRecord[]::new));
      }
    } while (page.length >= SpoolRequest.PAGE_BYTES);
  }

  private static ByteBuffer hashOf(ByteBuffer value) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(value);
      return ByteBuffer.wrap(digest.digest());
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private SpoolFolder folderOf(Own spool) {
    return new SpoolFolder(folder, folder.resolve(spool.partition().toString()));
  }

  private List<Own> ownSpools(MetadataImage image) {
    int self = peers.settings().self();
    List<Own> all = new ArrayList<>();
    for (TopicImage topic : image.topics().topicsById().values()) {
      if (SpoolTopic.isNamed(topic.name())) {
        Set<Integer> nodes = new HashSet<>();
        topic.partitions().values().forEach(each -> nodes.addAll(Replicas.toList(each.replicas)));
        topic
            .partitions()
            .forEach(
                (number, each) -> {
                  if (Replicas.contains(each.replicas, self)) {
                    all.add(new Own(new TopicPartition(topic.name(), number), topic.id(), nodes));
                  }
                });
      }
    }
    return all;
  }
}
