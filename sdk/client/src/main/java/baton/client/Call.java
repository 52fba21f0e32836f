package baton.client;

import baton.Entity;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Serializable;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.StreamSupport;

/**
 * One request, with its ID. However often it is sent, it takes effect at most once.
 *
 * <p>Name the workflow with a method reference, and javac checks the arguments and the result:
 * {@code Call.of(Bank::transfer, from, to, 500L)}. For a method of an entity, the target comes
 * first: {@code Call.of(Account::balance, account)}. See {@link Entities#named} for references.
 *
 * @param <R> what the workflow returns
 */
public final class Call<R> {
  private final RequestId id;

  /** Its entry in a batch, but for the ID. */
  private final ObjectNode entry;

  private final JavaType resultType;

  /** Whether that is the workflow's own type, and not one that the caller chose. */
  private final boolean isDeclared;

  /** Where to look for the classes of exceptions, or null to look nowhere. */
  private final ClassLoader application;

  private Call(
      RequestId id,
      ObjectNode entry,
      JavaType resultType,
      boolean isDeclared,
      ClassLoader application) {
    this.isDeclared = isDeclared;
    this.id = id;
    this.entry = entry;
    this.resultType = resultType;
    this.application = application;
  }

  /**
   * A call by name, for a client without the application's classes.
   *
   * @param key the target's key, or null for a static workflow
   * @param arguments a JSON array by position, or an object by parameter name
   */
  public static Call<JsonNode> named(
      String className, String key, String method, JsonNode arguments) {
    JavaType anyJson = ClientJson.MAPPER.constructType(JsonNode.class);
    return new Call<>(
        new RequestId(null),
        entry(className, key, method, arguments.deepCopy()),
        anyJson,
        false,
        null);
  }

  public static <R> Call<R> of(Workflows.Returning0<R> workflow) {
    return typed(workflow);
  }

  public static Call<Void> ofVoid(Workflows.Void0 workflow) {
    return typed(workflow);
  }

  public static <A, R> Call<R> of(Workflows.Returning1<A, R> workflow, A a) {
    return typed(workflow, a);
  }

  public static <A> Call<Void> ofVoid(Workflows.Void1<A> workflow, A a) {
    return typed(workflow, a);
  }

  public static <A, B, R> Call<R> of(Workflows.Returning2<A, B, R> workflow, A a, B b) {
    return typed(workflow, a, b);
  }

  public static <A, B> Call<Void> ofVoid(Workflows.Void2<A, B> workflow, A a, B b) {
    return typed(workflow, a, b);
  }

  public static <A, B, C, R> Call<R> of(Workflows.Returning3<A, B, C, R> workflow, A a, B b, C c) {
    return typed(workflow, a, b, c);
  }

  public static <A, B, C> Call<Void> ofVoid(Workflows.Void3<A, B, C> workflow, A a, B b, C c) {
    return typed(workflow, a, b, c);
  }

  public static <A, B, C, D, R> Call<R> of(
      Workflows.Returning4<A, B, C, D, R> workflow, A a, B b, C c, D d) {
    return typed(workflow, a, b, c, d);
  }

  public static <A, B, C, D> Call<Void> ofVoid(
      Workflows.Void4<A, B, C, D> workflow, A a, B b, C c, D d) {
    return typed(workflow, a, b, c, d);
  }

  public static <A, B, C, D, E, R> Call<R> of(
      Workflows.Returning5<A, B, C, D, E, R> workflow, A a, B b, C c, D d, E e) {
    return typed(workflow, a, b, c, d, e);
  }

  public static <A, B, C, D, E> Call<Void> ofVoid(
      Workflows.Void5<A, B, C, D, E> workflow, A a, B b, C c, D d, E e) {
    return typed(workflow, a, b, c, d, e);
  }

  public static <A, B, C, D, E, F, R> Call<R> of(
      Workflows.Returning6<A, B, C, D, E, F, R> workflow, A a, B b, C c, D d, E e, F f) {
    return typed(workflow, a, b, c, d, e, f);
  }

  public static <A, B, C, D, E, F> Call<Void> ofVoid(
      Workflows.Void6<A, B, C, D, E, F> workflow, A a, B b, C c, D d, E e, F f) {
    return typed(workflow, a, b, c, d, e, f);
  }

  /** The same call under an ID of your own, such as one that you keep across your own restarts. */
  public Call<R> withId(String id) {
    return new Call<>(
        new RequestId(Objects.requireNonNull(id)), entry, resultType, isDeclared, application);
  }

  /** The same call, with its result read as another type. That may be {@link JsonNode}. */
  public <T> Call<T> returning(Class<T> type) {
    return new Call<>(id, entry, ClientJson.MAPPER.constructType(type), false, application);
  }

  public String id() {
    return id.text();
  }

  RequestId requestId() {
    return id;
  }

  /** Its entry in a batch. */
  @Override
  public String toString() {
    return ClientJson.MAPPER.createObjectNode().put("id", id()).setAll(entry).toString();
  }

  /** Without the ID. */
  byte[] entryBytes() {
    try {
      return ClientJson.MAPPER.writeValueAsBytes(entry);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("the arguments have no JSON form", e);
    }
  }

  /** Whether a worker must leave the fields of its objects as they are given. */
  boolean isExact() {
    return entry.has("exact");
  }

  /** The path and query of a watch of it. */
  String watchPath() {
    String key = entry.has("key") ? "/" + escape(entry.get("key").asText()) : "";
    return "/v1/watch/%s%s/%s?args=%s"
        .formatted(
            escape(entry.get("class").asText()),
            key,
            escape(entry.get("method").asText()),
            escape(entry.get("args").toString()));
  }

  private static String escape(String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("a URL cannot hold half of a surrogate pair");
    }
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  @SuppressWarnings("unchecked") // The type came from the method that R came from.
  R resultOf(Reply reply) {
    if (!reply.hasResult()) {
      throw new Aborted(reply).asOriginal(application);
    }
    try {
      JsonNode details = reply.json().path("details");
      return (R)
          ResultReader.fromJson(
              reply.json().get("result"),
              details,
              resultType,
              new OpenParts(
                  details,
                  application == null ? resultType.getRawClass().getClassLoader() : application,
                  isDeclared));
    } catch (RuntimeException e) { // It may be of a class that the caller takes for an abort.
      throw new UnreadableResult(reply, resultType.toCanonical(), e);
    }
  }

  private static <R> Call<R> typed(Serializable reference, Object... given) {
    WorkflowReference workflow = WorkflowReference.of(reference, Arrays.asList(given));
    ArrayNode arguments = ClientJson.MAPPER.createArrayNode();
    for (int i = 0; i < workflow.arguments().size(); i++) {
      arguments.add(ClientJson.toJson(workflow.arguments().get(i), workflow.parameterType(i)));
    }
    Entity target = workflow.target();
    String className = workflow.owner().getSimpleName();
    ObjectNode entry =
        entry(
            className,
            target == null ? null : target.key(),
            workflow.method().getName(),
            arguments);
    for (String pointer : UnorderedArray.pointersIn(arguments)) {
      entry.withArrayProperty("unordered").add(pointer);
    }
    if (mayArriveChanged(arguments)) {
      entry.put("exact", true);
    }
    return new Call<>(
        new RequestId(null), entry, workflow.resultType(), true, workflow.owner().getClassLoader());
  }

  /**
   * An object is made again, and a negative number may be the bits of one of Kotlin's unsigned
   * ones.
   */
  private static boolean mayArriveChanged(JsonNode json) {
    return json.isObject()
        || json.longValue() < 0
        || StreamSupport.stream(json.spliterator(), false).anyMatch(Call::mayArriveChanged);
  }

  private static ObjectNode entry(String className, String key, String method, JsonNode arguments) {
    ObjectNode entry = ClientJson.MAPPER.createObjectNode();
    entry.put("class", className);
    if (key != null) {
      entry.put("key", key);
    }
    return entry.put("method", method).set("args", arguments);
  }
}
