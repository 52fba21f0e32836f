package baton.lognode.folder;

import baton.server.files.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Moves damaged files out of the way while Kafka is stopped, so that it starts and copies what is
 * missing from the other nodes. Records are set aside for the operator, and never deleted.
 */
public record Salvage(Path folder) {
  private static final String PREFIX = "damaged-";
  private static final Pattern NODES_FILE =
      Pattern.compile("[a-z-]+-offset-checkpoint|meta\\.properties|baton-(?!protections)[a-z-]+");
  private static final Pattern REPLICAS_FILE =
      Pattern.compile(
          "[a-z-]+-offset-checkpoint|baton-trims|baton-committed|baton-cuts|baton-suspect|baton-spool-doubts");

  /**
   * Ends a replica within the first of its last segments. What comes before stays, since a power
   * loss can spoil the unacknowledged end of every copy. What is cut off is kept for the operator.
   */
  void cutOff(List<Segment> lastSegments, long goodBytes) throws IOException {
    Segment first = lastSegments.getFirst();
    Path replica = first.file().getParent();
    for (Segment later : lastSegments.subList(1, lastSegments.size()).reversed()) {
      Files.move(later.file(), keepingPlace(later.file()));
    }
    DurableFiles.sync(Files.copy(first.file(), keepingPlace(first.file())));
    Files.deleteIfExists(first.index());
    DurableFiles.sync(replica);
    DurableFiles.sync(folder);
    try (FileChannel channel = FileChannel.open(first.file(), StandardOpenOption.WRITE)) {
      channel.truncate(goodBytes).force(true);
    }
  }

  /**
   * Empties a replica, which Kafka then copies from its start. The newest file goes first, so that
   * after a crash in between the replica is only shorter.
   */
  public void setAside(Path replica) throws IOException {
    KafkaFolder files = new KafkaFolder(folder);
    files.forgetInSync();
    files.rememberCut(
        replica,
        0,
        new CommittedOffsets(files).sure(replica).orElse(0L),
        new ReplicaFolder(replica).survey(0).endOffset());
    for (Segment segment : KafkaFolder.segmentsOf(replica).reversed()) {
      Files.move(segment.file(), keepingPlace(segment.file()));
      DurableFiles.sync(replica);
    }
    Path topicId = new ReplicaFolder(replica).topicIdFile();
    for (Path file : KafkaFolder.newestFirst(replica, "")) {
      if (!file.equals(topicId)) {
        Files.delete(file);
      }
    }
    DurableFiles.sync(replica);
  }

  /** Takes a file out of its replica. */
  void keep(Segment segment) throws IOException {
    Files.move(segment.file(), keepingPlace(segment.file()));
    DurableFiles.sync(folder);
  }

  /** While Kafka runs: copies the files that hold a replica's records from that offset on. */
  public List<Path> keepCopy(Path replica, long fromOffset) throws IOException {
    List<Path> copies = new ArrayList<>();
    for (Segment segment : KafkaFolder.segmentsOf(replica).reversed()) {
      copies.addFirst(Files.copy(segment.file(), keepingPlace(segment.file())));
      DurableFiles.sync(copies.getFirst());
      if (segment.baseOffset() <= fromOffset) {
        break;
      }
    }
    DurableFiles.sync(folder);
    return copies;
  }

  /** Puts a mended file in the place of a damaged one, or where one is missing. */
  void replace(Segment segment, Path mended) throws IOException {
    if (Files.exists(segment.file())) {
      DurableFiles.sync(Files.copy(segment.file(), keepingPlace(segment.file())));
      DurableFiles.sync(folder);
    }
    Files.deleteIfExists(segment.index());
    DurableFiles.sync(segment.file().getParent());
    DurableFiles.publish(mended, segment.file());
  }

  /** Kafka rebuilds it from the records, once it is made to read them all. */
  void discardCheckpoint(Path damaged) throws IOException {
    // That goes first, so that a crash in between leads here again.
    Files.deleteIfExists(new KafkaFolder(folder).recoveryPoints());
    DurableFiles.sync(folder);
    Path log = damaged.getParent();
    if (damaged.equals(LeaderEpochs.fileOf(log))) {
      // Kafka first reads the files that lack an index, and then lists no epoch of an earlier one.
      for (Segment segment : KafkaFolder.segmentsOf(log)) {
        Files.deleteIfExists(segment.index());
      }
      DurableFiles.sync(log);
    }
    if (Files.exists(damaged)) {
      Files.move(damaged, keepingPlace(damaged));
    }
  }

  /**
   * Has the node start as on an empty disk. The replicas stay, since they may be the only ones with
   * some record. If the damaged file is one that names a topic, only that topic's replicas go.
   */
  public void giveUp(Path damaged) throws IOException {
    List<Path> replicas = new KafkaFolder(folder).replicas();
    List<String> spoiltTopics =
        replicas.stream().filter(damaged::startsWith).map(Salvage::topicOf).toList();
    giveUp(
        damaged,
        replicas.stream().filter(replica -> !spoiltTopics.contains(topicOf(replica))).toList());
  }

  private static String topicOf(Path replica) {
    return new ReplicaFolder(replica).topic();
  }

  /** The damaged file goes last, so that a crash in between leads here again. */
  private void giveUp(Path damaged, List<Path> staying) throws IOException {
    try (Stream<Path> tree = Files.walk(folder)) {
      for (Path file : tree.skip(1).sorted(Comparator.reverseOrder()).toList()) {
        if (staying.stream().anyMatch(file::startsWith)
            || (!staying.isEmpty()
                && REPLICAS_FILE.matcher(file.getFileName().toString()).matches())) {
          continue;
        }
        if (file.toString().endsWith(".log") && !file.getParent().equals(folder)) {
          Files.move(file, keepingPlace(file));
        } else if (isTheNodes(file) && !damaged.startsWith(file)) {
          Files.delete(file);
        }
      }
    }
    DurableFiles.sync(folder);
    if (Files.exists(damaged)) {
      Files.move(damaged, keepingPlace(damaged));
    }
    if (!damaged.getParent().equals(folder)) {
      Files.delete(damaged.getParent());
    }
  }

  /** The files that have been set aside, and that the operator has yet to delete. */
  public long setAsideCount() throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.filter(file -> file.getFileName().toString().startsWith(PREFIX)).count();
    }
  }

  /** Kafka allows no folders but its own. Other files may be the operator's. */
  private boolean isTheNodes(Path file) {
    return Files.isDirectory(file)
        || !file.getParent().equals(folder)
        || NODES_FILE.matcher(file.getFileName().toString()).matches();
  }

  /** A plain file, since Kafka refuses a folder that it does not know. */
  private Path keepingPlace(Path file) {
    String name = folder.relativize(file).toString().replace('/', '-');
    return LongStream.iterate(System.currentTimeMillis(), millis -> millis + 1)
        .mapToObj(millis -> folder.resolve(PREFIX + name + "-" + millis))
        .filter(Files::notExists)
        .findFirst()
        .orElseThrow();
  }
}
