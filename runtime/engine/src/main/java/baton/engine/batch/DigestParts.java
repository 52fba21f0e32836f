package baton.engine.batch;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;

/**
 * Sums that tell in what a replay differs, once a batch's digest has shown that it does.
 *
 * @param wording of every byte of the replies
 * @param replies of their {@linkplain OutcomeDigest#ofMeaning meaning} alone
 * @param writes of the changes to entities
 */
public record DigestParts(int wording, int replies, int writes) {
  public static final DigestParts ZERO = new DigestParts(0, 0, 0);

  static DigestParts readFrom(ByteReader in) {
    return new DigestParts(in.readInt(), in.readInt(), in.readInt());
  }

  void writeTo(ByteWriter out) {
    out.writeInt(wording).writeInt(replies).writeInt(writes);
  }

  public DigestParts plusReply(long digest, long meaning) {
    return new DigestParts(wording + (int) digest, replies + (int) meaning, writes);
  }

  public DigestParts plusWrites(long digest) {
    return new DigestParts(wording, replies, writes + (int) digest);
  }

  public DigestParts plus(DigestParts other) {
    return new DigestParts(wording + other.wording, replies + other.replies, writes + other.writes);
  }
}
