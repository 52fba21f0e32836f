package baton.testkit;

import baton.steps.calls.InternalCall;
import baton.testkit.json.Json;
import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** How a transaction ended: with its result, or with an error that has a type and a message. */
public record Reply(boolean committed, String json) {
  /** The JVM and its collections word these, so the contract leaves their text open. */
  private static final Set<String> WORDED_BY_THE_JVM =
      Set.of(
          "java.lang.ArrayIndexOutOfBoundsException",
          "java.lang.ArrayStoreException",
          "java.lang.ClassCastException",
          "java.lang.IndexOutOfBoundsException",
          "java.lang.NullPointerException");

  /** What a wake gets if nothing was due, and an answer if its effect was not pending. */
  public static final Reply GAP = aborted("gap", "nothing was due or pending");

  public static Reply of(boolean committed, byte[] utf8Json) {
    return InternalCall.isGap(committed, utf8Json)
        ? GAP
        : new Reply(committed, new String(utf8Json, StandardCharsets.UTF_8));
  }

  public static Reply aborted(String type, String message) {
    return new Reply(
        false, Json.NODES.objectNode().put("type", type).put("message", message).toString());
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

  /** Equality, but for how the JSON is spelled and how the JVM words its own exceptions. */
  public boolean agreesWith(Reply other) {
    if (committed != other.committed) {
      return false;
    }
    if (json.equals(other.json)) {
      return true;
    }
    if (!committed && WORDED_BY_THE_JVM.contains(errorType())) {
      return errorType().equals(other.errorType());
    }
    return Json.sameValue(Json.parse(json), Json.parse(other.json));
  }

  @Override
  public String toString() {
    return (committed ? "committed " : "aborted ") + json;
  }
}
