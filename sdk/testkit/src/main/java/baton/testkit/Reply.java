package baton.testkit;

import baton.steps.calls.InternalCall;
import baton.steps.calls.ResultDetails;
import baton.testkit.json.Json;
import baton.testkit.json.WrittenValue;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** How a transaction ended: with its result, or with an error that has a type and a message. */
public final class Reply {
  /** The JVM and its collections word these, so the contract leaves their text open. */
  private static final Set<String> WORDED_BY_THE_JVM =
      Set.of(
          "java.lang.ArrayIndexOutOfBoundsException",
          "java.lang.ArrayStoreException",
          "java.lang.ClassCastException",
          "java.lang.IndexOutOfBoundsException",
          "java.lang.NullPointerException");

  /** What the JVM says of an instruction in the application's own code. */
  private static final Pattern JVM_PHRASES =
      Pattern.compile(
          "Cannot (invoke|read|assign|load|store|throw|enter|exit) .*"
              + "|class .* cannot be cast to .*"
              + "|Index -?\\d+ out of bounds for length \\d+");

  /** What a wake gets if nothing was due, and an answer if its effect was not pending. */
  public static final Reply GAP = aborted("gap", "nothing was due or pending");

  private final boolean committed;
  private final String json;

  /** Only a run of the uncompiled classes knows these two. They play no part in equality. */
  private final WrittenValue written;

  private final boolean isWordedByTheApplication;

  /** The "details" of a worker's reply, or null. They play no part in equality either. */
  private final JsonNode details;

  public Reply(boolean committed, String json) {
    this(committed, json, null, null, false);
  }

  private Reply(
      boolean committed,
      String json,
      JsonNode details,
      WrittenValue written,
      boolean isWordedByTheApplication) {
    this.committed = committed;
    this.json = json;
    this.details = details;
    this.written = written;
    this.isWordedByTheApplication = isWordedByTheApplication;
  }

  /** The description may be null. */
  static Reply returning(WrittenValue result, String description) {
    JsonNode details =
        description == null ? null : Json.NODES.objectNode().put("description", description);
    return new Reply(true, result.json(), details, result, false);
  }

  static Reply abortedBy(Throwable thrown) {
    String message = thrown.getMessage();
    boolean isOwn =
        message != null
            && isThrownByTheApplication(thrown)
            && !JVM_PHRASES.matcher(message).matches();
    return new Reply(false, aborted(thrown.getClass().getName(), message).json, null, null, isOwn);
  }

  /** {@code Objects.requireNonNull} throws with its caller's words. */
  private static boolean isThrownByTheApplication(Throwable thrown) {
    return WORDED_BY_THE_JVM.contains(thrown.getClass().getName())
        && !(thrown instanceof ArrayStoreException) // The JVM's message is a bare class name.
        && Stream.of(thrown.getStackTrace())
            .filter(frame -> !frame.getMethodName().equals("requireNonNull"))
            .limit(1)
            .anyMatch(frame -> frame.getModuleName() == null);
  }

  public static Reply of(boolean committed, byte[] utf8Json) {
    if (InternalCall.isGap(committed, utf8Json)) {
      return GAP;
    }
    String body = new String(utf8Json, StandardCharsets.UTF_8);
    JsonNode details = ResultDetails.detailsIn(body).map(Json::parse).orElse(null);
    return new Reply(committed, ResultDetails.resultIn(body), details, null, false);
  }

  public static Reply aborted(String type, String message) {
    return new Reply(
        false, Json.NODES.objectNode().put("type", type).put("message", message).toString());
  }

  public boolean committed() {
    return committed;
  }

  JsonNode details() {
    return details;
  }

  public String json() {
    return json;
  }

  /** The result, or an {@link AssertionError} if the transaction aborted. */
  public JsonNode result() {
    if (!committed) {
      throw new AssertionError("the transaction aborted with " + json);
    }
    return Json.parse(json);
  }

  /** The binary class name of what the workflow threw, or null if it committed. */
  public String errorType() {
    return committed ? null : Json.parse(json).path("type").textValue();
  }

  public String errorMessage() {
    return committed ? null : Json.parse(json).path("message").textValue();
  }

  /**
   * Equality, but for how the JSON is spelled and how the JVM words its own exceptions. If this is
   * a reply of the uncompiled classes, the order of an ordered map and the scale of a {@code
   * BigDecimal} count too.
   */
  public boolean agreesWith(Reply other) {
    return agreesInValueWith(other)
        && (written == null
            || json.equals(other.json)
            || written.hasOrderAndScaleOf(Json.parse(other.json)));
  }

  /** For a reply that some JSON library has written again, which may lose order and scale. */
  public boolean agreesInValueWith(Reply other) {
    if (committed != other.committed) {
      return false;
    }
    if (json.equals(other.json)) {
      return true;
    }
    if (!committed && !isWordedByTheApplication && WORDED_BY_THE_JVM.contains(errorType())) {
      return errorType().equals(other.errorType());
    }
    return Json.sameValue(Json.parse(json), Json.parse(other.json));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Reply reply && committed == reply.committed && json.equals(reply.json);
  }

  @Override
  public int hashCode() {
    return Objects.hash(committed, json);
  }

  @Override
  public String toString() {
    return (committed ? "committed " : "aborted ") + json;
  }
}
