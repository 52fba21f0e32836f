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
    Segment missing = new Segment(replica.resolve("%020d.log".formatted(offset)));
    return offset < limitOffset && mend(missing, limitOffset, limitOffset);
  }

  /**
   * Mends as much as it can. False if that is nothing.
   *
   * @param limitOffset where the next segment begins
   */
  boolean mend(Segment segment, long limitOffset) throws IOException {
    long offset = segment.check().endOffset();
    return mend(segment, offset + 1, limitOffset) || discardWrongEpochs(segment, offset);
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
        Optional<Piece> piece = fetch(draft, whole.endOffset(), limitOffset);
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

  private Optional<Piece> fetch(Segment draft, long offset, long limitOffset) throws IOException {
    LeaderEpochs epochs = new LeaderEpochs(replica);
    for (Donor donor : donors) {
      if (epochs.canJudgeCopyOf(donor.epoch())) {
        byte[] batches = donor.batches().from(offset);
        Segment.Verdict fit = draft.checkReplacement(batches, offset, limitOffset);
        if (fit.goodBytes() > 0) {
          return Optional.of(
              new Piece(ByteBuffer.wrap(batches, 0, (int) fit.goodBytes()), fit.endOffset()));
        }
      }
    }
    return Optional.empty();
  }
}
