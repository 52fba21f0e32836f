package baton.lognode.folder;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Fills a gap in a replica with a peer's records, while Kafka is stopped. Kafka can only cut a
 * replica off at the gap, and no other disk may have the records behind it.
 *
 * <p>A batch with the same offset and leader epoch is the same bytes on every node. So a peer's
 * batches fit exactly where the damaged ones were, and what follows them stays in place.
 */
public record Mender(KafkaFolder folder, Path replica, List<Donor> donors) {
  /** Kafka's limit is twice this. Only a long run of missing files comes near it. */
  private static final long MAX_SEGMENT_BYTES = 1 << 30;

  public interface Batches {
    /** Empty if it has none that begins there. */
    byte[] from(long offset) throws IOException;
  }

  /**
   * A peer's copy of the stream.
   *
   * @param epoch the leader epoch at its end
   */
  public record Donor(long firstOffset, int epoch, Batches batches) {}

  /** Puts back the files that are missing before the oldest. False if no donor has them. */
  public boolean mendStart() throws IOException {
    long limitOffset = KafkaFolder.segmentsOf(replica).getFirst().baseOffset();
    long offset =
        donors.stream()
            .mapToLong(Donor::firstOffset)
            .filter(first -> first < limitOffset)
            .max()
            .orElse(limitOffset);
    return offset < limitOffset && mend(segmentAt(offset), limitOffset, limitOffset);
  }

  /**
   * Mends as much as it can. False if that is nothing.
   *
   * @param limitOffset where the next segment begins
   */
  boolean mend(Segment segment, long limitOffset) throws IOException {
    long offset = segment.check().endOffset();
    // Garbage after the file's last record leaves nothing to fetch.
    long leastOffset = offset == limitOffset ? offset : offset + 1;
    return mend(segment, leastOffset, limitOffset) || discardWrongEpochs(segment, offset);
  }

  /** If a donor has the very batch that looks damaged, it is the list of epochs that is. */
  private boolean discardWrongEpochs(Segment segment, long offset) throws IOException {
    Path epochs = LeaderEpochs.fileOf(replica);
    Optional<ByteBuffer> own = Segment.firstIfWhole(segment.batchesFrom(offset));
    for (Donor donor : donors) {
      if (own.isPresent()
          && Files.exists(epochs)
          && own.equals(Segment.firstIfWhole(donor.batches().from(offset)))) {
        folder.salvage().discardCheckpoint(epochs);
        return true;
      }
    }
    return false;
  }

  /** Changes nothing unless the segment is then whole up to {@code leastOffset}. */
  private boolean mend(Segment segment, long leastOffset, long limitOffset) throws IOException {
    Segment draft = new Segment(Path.of(segment.file() + ".draft"));
    try {
      if (Files.exists(segment.file())) {
        Files.copy(segment.file(), draft.file(), REPLACE_EXISTING);
      } else {
        Files.write(draft.file(), new byte[0]);
      }
      if (fill(draft, limitOffset) < leastOffset) {
        return false;
      }
      folder.salvage().replace(segment, draft.file());
      return true;
    } finally {
      Files.deleteIfExists(draft.file());
    }
  }

  /** Returns the offset up to which the draft is whole. */
  private long fill(Segment draft, long limitOffset) throws IOException {
    boolean isLast = limitOffset == Long.MAX_VALUE;
    Segment.Verdict whole = draft.check();
    try (FileChannel file = FileChannel.open(draft.file(), WRITE)) {
      while ((isLast ? whole.damaged() : whole.endOffset() < limitOffset)
          && whole.goodBytes() < MAX_SEGMENT_BYTES) {
        Optional<Piece> piece = fetch(draft, whole, limitOffset);
        if (piece.isEmpty()) {
          break;
        }
        file.position(whole.goodBytes());
        while (piece.get().bytes().hasRemaining()) {
          file.write(piece.get().bytes());
        }
        whole =
            file.position() < file.size()
                ? draft.check()
                : new Segment.Verdict(piece.get().endOffset(), file.position(), false);
      }
      if (whole.endOffset() == limitOffset) {
        file.truncate(whole.goodBytes());
      }
    }
    return whole.endOffset();
  }

  private record Piece(ByteBuffer bytes, long endOffset) {}

  private Optional<Piece> fetch(Segment draft, Segment.Verdict whole, long limitOffset)
      throws IOException {
    LeaderEpochs listed = new LeaderEpochs(replica);
    Optional<Segment.Start> behind =
        listed.isEmpty() ? batchBehind(draft, whole, limitOffset) : Optional.empty();
    for (Donor donor : donors) {
      if (behind.isPresent() || listed.canJudgeCopyOf(donor.epoch())) {
        Segment.Epochs epochs =
            behind.isPresent() ? epochsBefore(behind.get(), donor) : listed::allow;
        byte[] batches = donor.batches().from(whole.endOffset());
        Segment.Verdict fit = draft.checkReplacement(batches, whole, limitOffset, epochs);
        if (fit.goodBytes() > 0) {
          return Optional.of(
              new Piece(ByteBuffer.wrap(batches, 0, (int) fit.goodBytes()), fit.endOffset()));
        }
      }
    }
    return Optional.empty();
  }

  /** A whole batch behind the gap, which stands in for a list of epochs that is lost. */
  private Optional<Segment.Start> batchBehind(
      Segment draft, Segment.Verdict whole, long limitOffset) throws IOException {
    Optional<Segment.Start> behind = draft.wholeBatchBehind(whole.goodBytes());
    if (behind.isPresent() || limitOffset == Long.MAX_VALUE) {
      return behind;
    }
    Segment next = segmentAt(limitOffset);
    behind = Segment.startOf(next.batchesFrom(limitOffset));
    return behind.isPresent() ? behind : next.wholeBatchBehind(0);
  }

  /**
   * Up to that batch, this replica was the log of that batch's leader. So it had every earlier
   * batch that the same leader wrote, and all that comes before such a batch in a donor's copy.
   */
  private static Segment.Epochs epochsBefore(Segment.Start behind, Donor donor) throws IOException {
    boolean hasFollowedThatLeader =
        donor.epoch() == behind.epoch()
            || Segment.startOf(donor.batches().from(behind.offset())).equals(Optional.of(behind));
    return (offset, epoch) ->
        offset < behind.offset()
            && (epoch == behind.epoch() || (epoch < behind.epoch() && hasFollowedThatLeader));
  }

  private Segment segmentAt(long baseOffset) {
    return new Segment(replica.resolve("%020d.log".formatted(baseOffset)));
  }
}
