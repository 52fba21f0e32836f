package baton.server.http.admin;

import baton.server.http.exchange.CallRights;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;
import baton.steps.calls.Member;
import baton.steps.calls.Shape;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes an application in OpenAPI 3.1, by adding its workflows to the routes that all have. */
final class OpenApi {
  private static final String SCHEMAS = "/components/schemas";

  private OpenApi() {}

  /** A schema's name depends on which other types there are, so a draft finds them first. */
  static ObjectNode describe(Catalogue catalogue, CallRights rights) {
    List<Endpoint> workflows =
        catalogue.workflows().stream()
            .filter(each -> rights.mayCall(each.owner().getSimpleName(), each.method().getName()))
            .toList();
    Map<String, Shape> runs = catalogue.runResults();
    runs.keySet().removeIf(className -> !rights.mayReadRuns(className));
    ObjectNode document = commonPart();
    List<String> reserved = document.at(SCHEMAS).propertyStream().map(Map.Entry::getKey).toList();
    Set<Shape> types =
        addWorkflows(workflows, runs, document.deepCopy(), new SchemaNames(List.of(), reserved));
    addWorkflows(workflows, runs, document, new SchemaNames(types, reserved));
    return document;
  }

  /** Returns the types that it gave a named schema. */
  private static Set<Shape> addWorkflows(
      List<Endpoint> workflows, Map<String, Shape> runs, ObjectNode document, SchemaNames naming) {
    Schemas schemas = new Schemas(document.withObject(SCHEMAS), naming);
    Map<String, List<Endpoint>> byPath =
        workflows.stream()
            .collect(Collectors.groupingBy(OpenApi::path, TreeMap::new, Collectors.toList()));
    byPath.forEach(
        (path, overloads) ->
            fill(
                document.withObject("/paths").putObject(path).putObject("post"),
                overloads,
                schemas));
    runs.forEach((className, result) -> addRun(document, className, schemas.of(result)));
    return schemas.named();
  }

  private static void addRun(ObjectNode document, String className, ObjectNode result) {
    ObjectNode operation =
        document
            .withObject("/paths")
            .putObject("/v1/runs/" + className + "/{key}")
            .putObject("get");
    operation.put("operationId", className + "_runState");
    operation.put("summary", "The state of a run, and its wait or its result");
    operation.putArray("tags").add(className);
    ArrayNode parameters = operation.putArray("parameters");
    parameters.addObject().put("$ref", "#/components/parameters/key");
    parameters.addObject().put("$ref", "#/components/parameters/wait");

    ObjectNode state = Schemas.typed("object");
    state.putArray("required").add("state").add("asOf");
    ObjectNode members = state.putObject("properties");
    members.set("state", Schemas.choice(List.of("new", "waiting", "done", "cancelled", "deleted")));
    members.set("at", Schemas.typed("string"));
    members.set("result", result);
    members.set("asOf", Schemas.typed("integer").put("format", "int64"));
    ObjectNode responses = operation.putObject("responses");
    setSchema(responses.putObject("200").put("description", "Read, and not logged"), state);
    responses.putObject("4XX").put("$ref", "#/components/responses/rejected");
    responses.putObject("503").put("$ref", "#/components/responses/retry");
  }

  private static String path(Endpoint endpoint) {
    String target = endpoint.isStatic() ? "/" : "/{key}/";
    return "/v1/call/" + endpoint.owner().getSimpleName() + target + endpoint.method().getName();
  }

  private static List<Member> requiredOf(Endpoint endpoint) {
    return endpoint.parameters().stream().filter(each -> !each.isOptional()).toList();
  }

  private static void fill(ObjectNode operation, List<Endpoint> overloads, Schemas schemas) {
    Endpoint first = overloads.getFirst();
    String className = first.owner().getSimpleName();
    String joint = first.isStatic() ? "_" : "_key_";
    operation.put("operationId", className + joint + first.method().getName());
    operation.put(
        "summary", overloads.stream().map(Endpoint::toString).collect(Collectors.joining(" or ")));
    operation.putArray("tags").add(className);
    if (first.isSignedIn()) {
      operation.put("x-signed-in", true);
    }
    ArrayNode parameters = operation.putArray("parameters");
    parameters.addObject().put("$ref", "#/components/parameters/id");
    if (!first.isStatic()) {
      parameters.addObject().put("$ref", "#/components/parameters/key");
      Stream.concat(Stream.of(first.owner()), supertypesOf(first.owner()))
          .map(Class::getName)
          .distinct()
          .forEach(operation.putArray("x-types")::add);
    }
    setSchema(
        operation.putObject("requestBody").put("required", true),
        anyOf(overloads, each -> schemas.object(each.parameters(), requiredOf(each))));

    ObjectNode committed = operation.objectNode();
    ObjectNode result =
        committed
            .putArray("allOf")
            .add(Schemas.reference(first.isReadOnly() ? "Read" : "Committed"))
            .addObject();
    result
        .putObject("properties")
        .set("result", anyOf(overloads, each -> schemas.of(each.result())));
    ObjectNode responses = operation.putObject("responses");
    setSchema(
        responses
            .putObject("200")
            .put(
                "description", first.isReadOnly() ? "Read, and not logged" : "Durable and visible"),
        committed);
    responses
        .putObject("422")
        .put("$ref", "#/components/responses/" + (first.isReadOnly() ? "failedRead" : "aborted"));
    responses.putObject("4XX").put("$ref", "#/components/responses/rejected");
    responses.putObject("503").put("$ref", "#/components/responses/retry");
  }

  /** Those that are the application's own. A job that names one must reach this class too. */
  private static Stream<Class<?>> supertypesOf(Class<?> type) {
    return Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
        .filter(parent -> !parent.getName().matches("(java|baton)\\..*"))
        .flatMap(parent -> Stream.concat(Stream.of(parent), supertypesOf(parent)));
  }

  private static ObjectNode anyOf(List<Endpoint> overloads, Function<Endpoint, ObjectNode> schema) {
    List<ObjectNode> choices = overloads.stream().map(schema).toList();
    if (choices.size() == 1) {
      return choices.getFirst();
    }
    ObjectNode either = choices.getFirst().objectNode();
    either.putArray("anyOf").addAll(choices);
    return either;
  }

  private static void setSchema(ObjectNode message, ObjectNode schema) {
    message.putObject("content").putObject("application/json").set("schema", schema);
  }

  private static ObjectNode commonPart() {
    try (InputStream json = OpenApi.class.getResourceAsStream("openapi.json")) {
      return (ObjectNode) new ObjectMapper().readTree(json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
