package baton.engine.replay;

import baton.engine.cluster.control.LoggedBatch;
import baton.engine.replay.ReplayLane.Mail;
import baton.engine.run.KeptWork;
import baton.engine.run.VersionLog;
import baton.engine.state.Placement;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sends the versions of one worker's {@link KeptBatches} to their present owners. */
final class KeptVersions {
  private static final int PIECE_BYTES = 64 << 10;

  private final long startPosition;
  private final long[] firstPositions;
  private final IntList indexes = new IntArrayList();

  /** Decodes an {@link #order} after its kind. */
  KeptVersions(ByteReader in) {
    startPosition = in.readUnsigned();
    LongArrayList positions = new LongArrayList();
    while (in.hasMore()) {
      indexes.add(in.readBelow(Integer.MAX_VALUE));
      positions.add(in.readUnsigned());
    }
    firstPositions = positions.toLongArray();
  }

  /** The message that has a worker hand over those batches of the stretch. */
  static byte[] order(long startPosition, List<LoggedBatch> stretch, IntList indexes) {
    ByteWriter out = ReplayMessages.begin(ReplayMessages.HAND_OVER).writeUnsigned(startPosition);
    indexes.forEach(
        (int index) ->
            out.writeUnsigned(index).writeUnsigned(stretch.get(index).batch().firstPosition()));
    return out.toByteArray();
  }

  /** It takes long. No lane reads the record of an ID, so those go as a lane's results do. */
  List<Mail> mailFor(KeptWork work, Placement owners) {
    Pieces records = new Pieces(ReplayMessages.RESULTS, owners.workerCount());
    Pieces entities = new Pieces(ReplayMessages.KEPT, owners.workerCount());
    for (VersionLog log : work.logs()) {
      log.forEachFrom(
          startPosition,
          (typeNumber, key, position, stored) -> {
            int owner = owners.ownerOf(key);
            if (typeNumber == VersionLog.RECORD) {
              ReplayMessages.writeValue(records.to(owner), ReplayMessages.RECORD, key, stored);
            } else {
              ByteWriter out = entities.to(owner).writeUnsigned(indexAt(position));
              ReplayMessages.writeValue(out.writeUnsigned(position), typeNumber, key, stored);
            }
          });
    }
    List<Mail> mail = entities.take();
    mail.addAll(records.take());
    return mail;
  }

  private int indexAt(long position) {
    int found = Arrays.binarySearch(firstPositions, position);
    return indexes.getInt(found >= 0 ? found : -found - 2);
  }

  /** Messages of one kind, for each owner. */
  private static final class Pieces {
    private final int kind;
    private final ByteWriter[] open;
    private final List<Mail> full = new ArrayList<>();

    Pieces(int kind, int workerCount) {
      this.kind = kind;
      open = new ByteWriter[workerCount];
    }

    ByteWriter to(int owner) {
      if (open[owner] != null && open[owner].size() >= PIECE_BYTES) {
        close(owner);
      }
      if (open[owner] == null) {
        open[owner] = ReplayMessages.begin(kind);
      }
      return open[owner];
    }

    List<Mail> take() {
      for (int owner = 0; owner < open.length; owner++) {
        if (open[owner] != null) {
          close(owner);
        }
      }
      return full;
    }

    private void close(int owner) {
      full.add(new Mail(owner, open[owner].toByteArray()));
      open[owner] = null;
    }
  }
}
