package baton.lognode.folder;

import baton.engine.cluster.port.SpoolNote.Extent;
import baton.server.files.DurableFiles;
import baton.server.kafka.status.RaftPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a start has found that this node's spools may lack, until they hold a note of it. The signs
 * of a loss go with its repair, so they must outlast a crash in between.
 */
public final class SpoolDoubts {
  private static final String DISK_END = "disk-0";
  private static final String PEERS_END = "peers-0";
  private static final List<Extent> EXTENTS = List.of(Extent.values());

  private final KafkaFolder folder;
  private final OffsetFile file;

  public SpoolDoubts(KafkaFolder folder) {
    this.folder = folder;
    file = new OffsetFile(folder.resolve("baton-spool-doubts"));
  }

  /** Call it before the spool's files are changed. */
  public void raise(SpoolFolder spool, Extent extent) throws IOException {
    Map<String, Long> doubts = new TreeMap<>(file.readSealed());
    doubts.merge(spool.name(), (long) EXTENTS.indexOf(extent), Math::max);
    file.writeSealed(doubts);
  }

  /**
   * Call it before the controller runs, which hides how old the disk was.
   *
   * @param mark how far the other nodes' controllers have come
   */
  public void noteStart(RaftPosition mark) throws IOException {
    Map<String, Long> doubts = new TreeMap<>(file.readSealed());
    if (!folder.spools().isEmpty() && !doubts.containsKey(DISK_END)) {
      doubts.put(DISK_END, folder.position().endOffset());
      doubts.put(PEERS_END, mark.endOffset());
      file.writeSealed(doubts);
    }
  }

  /**
   * Call it once the controller has caught up.
   *
   * @param graceTicks see {@link InSyncHistory#read}
   */
  public Extent of(SpoolFolder spool, int node, int graceTicks) throws IOException {
    Map<String, Long> doubts = file.readSealed();
    boolean isOld =
        doubts.containsKey(DISK_END)
            && InSyncHistory.hasGoneBack(
                folder, graceTicks, node, doubts.get(DISK_END), doubts.get(PEERS_END));
    return isOld
        ? Extent.ANY_RECORD
        : EXTENTS.get(Math.toIntExact(doubts.getOrDefault(spool.name(), 0L)));
  }

  /** Call it once every spool has its note. */
  public void clear() throws IOException {
    if (Files.deleteIfExists(file.file())) {
      DurableFiles.sync(file.file().getParent());
    }
  }
}
