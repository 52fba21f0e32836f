package baton.server.http.watch;

import baton.engine.batch.SubmissionReply;
import baton.server.http.exchange.ReplyJson;
import baton.steps.calls.JsonWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The reply to one read, as a server-sent event that all of its watchers share. */
final class ResultEvent {
  /** Watchers remember this in place of the result, which may be large. */
  final byte[] digest;

  final SubmissionReply reply;
  private byte[] bytes;

  ResultEvent(SubmissionReply reply) {
    this.reply = reply;
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      sha.update((byte) (reply.status() == SubmissionReply.Status.READ ? 1 : 0));
      digest = sha.digest(reply.body());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A result may depend on the time alone, so two reads at one position are ordered by theirs. */
  boolean isAfter(long position, long timeMillis) {
    return reply.position() == position
        ? reply.timeMillis() >= timeMillis
        : reply.position() > position;
  }

  /** It is written on demand, since most reads find nothing new. */
  byte[] bytes() {
    if (bytes == null) {
      JsonWriter out =
          new JsonWriter(ReplyJson.ENVELOPE_BYTES + reply.body().length, Integer.MAX_VALUE);
      ReplyJson.reply(null, reply, out.ascii("data: "));
      bytes = out.ascii("\n\n").toByteArray();
    }
    return bytes;
  }
}
