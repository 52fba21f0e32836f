package baton.server.http.exchange;

import baton.steps.calls.BadCall;

/**
 * The error with which the server answers a request, or one entry of a batch, that has no
 * transaction's reply. Its kind gives the HTTP status.
 */
public final class Refusal extends RuntimeException {
  public enum Kind {
    MALFORMED(400),
    UNAUTHORIZED(401),
    FORBIDDEN(403),
    UNKNOWN(404),
    TOO_SLOW(408),
    CONFLICT(409),
    TRIMMED(410),
    TOO_LARGE(413),
    UNSUPPORTED(415),
    UNAVAILABLE(503);

    final int httpStatus;

    Kind(int httpStatus) {
      this.httpStatus = httpStatus;
    }
  }

  public final Kind kind;

  /** The file on the worker's host whose token would be admitted, or null. */
  final String tokenFile;

  public Refusal(Kind kind, String message) {
    this(kind, message, null);
  }

  public Refusal(Kind kind, String message, String tokenFile) {
    super(message, null, false, false);
    this.kind = kind;
    this.tokenFile = tokenFile;
  }

  public static Refusal of(BadCall call) {
    return new Refusal(call.isUnknownWorkflow() ? Kind.UNKNOWN : Kind.MALFORMED, call.getMessage());
  }

  public static Refusal malformed(String message) {
    return new Refusal(Kind.MALFORMED, message);
  }

  public static Refusal unavailable(String reason) {
    return new Refusal(Kind.UNAVAILABLE, reason + "; send the same ID again, to any worker");
  }
}
