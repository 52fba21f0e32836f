package baton.engine.cluster.batching;

import baton.engine.batch.Piece;
import baton.engine.batch.Submission;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** The logged form of pieces. Those of one group of workers simply follow each other. */
public final class Pieces {
  private static final int TYPICAL_SUBMISSION_BYTES = 128;

  private Pieces() {}

  public static byte[] encode(Piece piece) {
    ByteWriter out = new ByteWriter(TYPICAL_SUBMISSION_BYTES * piece.submissions().size());
    out.writeUnsigned(piece.firstPosition()).writeUnsigned(piece.submissions().size());
    piece.submissions().forEach(submission -> submission.writeTo(out));
    return out.toByteArray();
  }

  public static List<Piece> decode(byte[] bytes) {
    List<Piece> pieces = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      long firstPosition = in.readUnsigned();
      List<Submission> submissions = new ArrayList<>();
      for (int left = in.readCount(); left > 0; left--) {
        submissions.add(Submission.readFrom(in));
      }
      pieces.add(new Piece(firstPosition, submissions));
    }
    return pieces;
  }
}
