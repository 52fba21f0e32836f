package baton.testkit;

import baton.Caller;
import baton.testkit.json.Results;
import java.util.Arrays;

/**
 * A workflow and its arguments. The key is null for a static workflow, and the caller unless a
 * signed-in user sends it.
 */
public record Call(
    String className, String key, String method, String argumentsJson, Caller caller) {
  public Call(String className, String key, String method, String argumentsJson) {
    this(className, key, method, argumentsJson, null);
  }

  /** The same call from that user. Its workflow must be one for signed-in users. */
  public Call from(Caller user) {
    return new Call(className, key, method, argumentsJson, user);
  }

  /** A static workflow with Java arguments. Give an entity as its key. */
  public static Call of(String className, String method, Object... arguments) {
    return on(className, null, method, arguments);
  }

  /** A workflow method of one entity, with Java arguments. Give an entity as its key. */
  public static Call on(String className, String key, String method, Object... arguments) {
    return new Call(className, key, method, Results.toJson(Arrays.asList(arguments), Object.class));
  }

  /** Reads what {@link #toString} writes, such as {@code Wallet/w1.pay ["w2", 5]}. */
  public static Call parse(String text) {
    String[] parts = text.strip().split(" ", 2);
    int dot = parts[0].lastIndexOf('.');
    String[] target = parts[0].substring(0, dot).split("/", 2);
    return new Call(
        target[0],
        target.length > 1 ? target[1] : null,
        parts[0].substring(dot + 1),
        parts.length > 1 ? parts[1].strip() : "[]");
  }

  @Override
  public String toString() {
    return className + (key == null ? "" : "/" + key) + "." + method + " " + argumentsJson;
  }
}
