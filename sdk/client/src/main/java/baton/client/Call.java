package baton.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Serializable;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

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

  /** The workflow's class, or null if the call only names it. */
  private final Class<?> owner;

  private Call(
      RequestId id, ObjectNode entry, JavaType resultType, boolean isDeclared, Class<?> owner) {
    this.isDeclared = isDeclared;
    this.id = id;
    this.entry = entry;
    this.resultType = resultType;
    this.owner = owner;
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
        entry(className, key, method).set("args", arguments.deepCopy()),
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
        new RequestId(Objects.requireNonNull(id)), entry, resultType, isDeclared, owner);
  }

  /** The same call, with its result read as another type. That may be {@link JsonNode}. */
  public <T> Call<T> returning(Class<T> type) {
    return new Call<>(id, entry, ClientJson.MAPPER.constructType(type), false, owner);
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

  /** What it says of its objects to a worker, or null. */
  String exact() {
    return entry.path("exact").asText(null);
  }

  /** The path and query of a watch of it. */
  String watchPath() {
    String key = entry.has("key") ? "/" + escape(entry.get("key").asText()) : "";
    String description = entry.path("description").asText("");
    return "/v1/watch/%s%s/%s?args=%s%s"
        .formatted(
            escape(entry.get("class").asText()),
            key,
            escape(entry.get("method").asText()),
            escape(entry.get("args").toString()),
            description.isEmpty() ? "" : "&description=" + escape(description));
  }

  static String escape(String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException("a URL cannot hold half of a surrogate pair");
    }
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  @SuppressWarnings("unchecked") // The type came from the method that R came from.
  R resultOf(Reply reply) {
    if (!reply.hasResult()) {
      throw new Aborted(reply).asOriginal(owner == null ? null : owner.getClassLoader());
    }
    try {
      Class<?> known = owner == null ? resultType.getRawClass() : owner;
      return (R) ResultReader.resultOf(reply.json(), resultType, known, isDeclared);
    } catch (RuntimeException e) { // It may be of a class that the caller takes for an abort.
      throw new UnreadableResult(reply, resultType.toCanonical(), e);
    }
  }

  private static <R> Call<R> typed(Serializable reference, Object... given) {
    WorkflowReference workflow = WorkflowReference.of(reference, Arrays.asList(given));
    Class<?> owner = workflow.owner();
    String key = workflow.target() == null ? null : workflow.target().key();
    ObjectNode entry = entry(owner.getSimpleName(), key, workflow.method().getName());
    List<JavaType> types =
        IntStream.range(0, workflow.arguments().size()).mapToObj(workflow::parameterType).toList();
    ArgumentWriter.write(workflow.arguments(), types, ApplicationClasses.walkerFor(owner), entry);
    return new Call<>(new RequestId(null), entry, workflow.resultType(), true, owner);
  }

  private static ObjectNode entry(String className, String key, String method) {
    ObjectNode entry = ClientJson.MAPPER.createObjectNode();
    entry.put("class", className);
    if (key != null) {
      entry.put("key", key);
    }
    return entry.put("method", method);
  }
}
