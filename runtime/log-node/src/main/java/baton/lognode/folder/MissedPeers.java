package baton.lognode.folder;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * For each peer that was missing at a start of this node and has not served since, the date of this
 * disk at the first such start. Only that peer may know that the disk was an old one ({@link
 * InSyncHistory}), and once this node has run, nothing else on it shows that.
 */
public final class MissedPeers {
  private static final String PEER = "peer-";

  private final OffsetFile file;
  private volatile Map<Integer, Long> writtenMillisByPeer = Map.of();

  public MissedPeers(KafkaFolder folder) {
    file = new OffsetFile(folder.resolve("baton-missed-peers"));
  }

  /** A damaged file counts as none. */
  public synchronized void read() throws IOException {
    writtenMillisByPeer =
        file.readSealed().entrySet().stream()
            .collect(
                Collectors.toMap(
                    note -> Integer.valueOf(note.getKey().substring(PEER.length())),
                    Map.Entry::getValue));
  }

  public Map<Integer, Long> writtenMillisByPeer() {
    return writtenMillisByPeer;
  }

  /** Call it before the controller runs. */
  public synchronized void startWithout(int peer, long writtenMillis) throws IOException {
    Map<Integer, Long> next = new HashMap<>(writtenMillisByPeer);
    if (writtenMillis > 0 && next.putIfAbsent(peer, writtenMillis) == null) {
      write(next);
    }
  }

  public synchronized void heardServing(int peer) throws IOException {
    Map<Integer, Long> next = new HashMap<>(writtenMillisByPeer);
    if (next.remove(peer) != null) {
      write(next);
    }
  }

  private void write(Map<Integer, Long> next) throws IOException {
    file.writeSealed(
        next.entrySet().stream()
            .collect(Collectors.toMap(note -> PEER + note.getKey(), Map.Entry::getValue)));
    writtenMillisByPeer = next;
  }
}
