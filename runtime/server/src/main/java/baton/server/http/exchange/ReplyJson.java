package baton.server.http.exchange;

import baton.engine.batch.SubmissionReply;
import baton.steps.calls.Errors;
import baton.steps.calls.JsonWriter;
import java.util.Locale;

/**
 * Writes the reply objects of the contract. Each method returns the HTTP status that goes with it.
 */
public final class ReplyJson {
  /** About what a reply takes besides its ID and its result. */
  public static final int ENVELOPE_BYTES = 96;

  private static final Refusal IN_DOUBT = Refusal.unavailable("it may or may not have run");
  private static final Refusal CONFLICT =
      new Refusal(
          Refusal.Kind.CONFLICT, "this ID was used with another target, method or arguments");
  private static final Refusal UNKNOWN =
      new Refusal(Refusal.Kind.UNKNOWN, "no request with this ID has a reply");

  private static final Refusal UNDATED =
      Refusal.malformed("this cluster takes only request IDs that are UUIDv7s, in lower case");
  private static final byte[] EXPIRED =
      Errors.json("expired", "this ID is too old: it may have run, and will never run again");

  private static final Refusal QUARANTINED =
      new Refusal(
          Refusal.Kind.UNAVAILABLE,
          "this request or its workflow may have crashed workers, and is in quarantine for a while");

  private ReplyJson() {}

  /** About how many bytes {@link #reply} will write. */
  public static int sizeOf(String id, SubmissionReply reply) {
    return ENVELOPE_BYTES
        + (id == null ? 0 : id.length())
        + (reply == null ? 0 : reply.body().length);
  }

  /** A null reply tells the client to retry. */
  public static int reply(String id, SubmissionReply reply, JsonWriter out) {
    if (reply == null) {
      return refusal(id, IN_DOUBT, out);
    }
    return switch (reply.status()) {
      case COMMITTED -> verdict(id, reply, true, out);
      case ABORTED -> verdict(id, reply, false, out);
      case READ -> read(id, reply, true, out);
      case READ_FAILED -> read(id, reply, false, out);
      case CONFLICT -> refusal(id, CONFLICT, out);
      case UNKNOWN -> refusal(id, UNKNOWN, out);
      case EXPIRED -> expiry(id, reply.timeMillis(), out);
      case UNDATED -> refusal(id, UNDATED, out);
      case QUARANTINED -> refusal(id, QUARANTINED, out);
      case INSPECTED -> throw new IllegalStateException("a call was answered as an inspection");
    };
  }

  public static int refusal(String id, Refusal refusal, JsonWriter out) {
    out.mark('{');
    if (id != null) {
      out.ascii("\"id\":").string(id).mark(',');
    }
    boolean isRetry = refusal.kind == Refusal.Kind.UNAVAILABLE;
    out.ascii(isRetry ? "\"status\":\"retry\"" : "\"status\":\"rejected\"").ascii(",\"error\":");
    out.raw(Errors.json(refusal.kind.name().toLowerCase(Locale.ROOT), refusal.getMessage()));
    if (refusal.tokenFile != null) {
      out.ascii(",\"tokenFile\":").string(refusal.tokenFile);
    }
    out.mark('}');
    return refusal.kind.httpStatus;
  }

  private static int expiry(String id, long horizonMillis, JsonWriter out) {
    out.ascii("{\"id\":").string(id).ascii(",\"status\":\"expired\"");
    out.ascii(",\"horizon\":").number(horizonMillis).ascii(",\"error\":").raw(EXPIRED).mark('}');
    return 410;
  }

  private static int read(String id, SubmissionReply reply, boolean hasResult, JsonWriter out) {
    out.mark('{');
    if (id != null) {
      out.ascii("\"id\":").string(id).mark(',');
    }
    out.ascii("\"status\":\"read\",\"asOf\":").number(reply.position());
    out.ascii(",\"time\":").number(reply.timeMillis());
    out.ascii(hasResult ? ",\"result\":" : ",\"error\":").raw(reply.body()).mark('}');
    return hasResult ? 200 : 422;
  }

  private static int verdict(
      String id, SubmissionReply reply, boolean isCommitted, JsonWriter out) {
    out.ascii("{\"id\":").string(id);
    out.ascii(isCommitted ? ",\"status\":\"committed\"" : ",\"status\":\"aborted\"");
    out.ascii(",\"position\":").number(reply.position());
    out.ascii(",\"time\":").number(reply.timeMillis());
    out.ascii(isCommitted ? ",\"result\":" : ",\"error\":").raw(reply.body()).mark('}');
    return isCommitted ? 200 : 422;
  }
}
