package baton.steps.calls;

import baton.Effect;
import baton.Entity;
import baton.Records;
import baton.abi.EntityType;
import baton.description.DescriptionWriter;
import baton.steps.release.CompilerRelease;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Checks calls to classes that have not been compiled, by the code with which a worker checks them.
 * Safe to share between threads.
 */
public final class UncompiledCalls {
  private final Shapes shapes;

  /** Takes the user's own classes, and the loader that defines them and their dependencies. */
  public UncompiledCalls(List<Class<?>> classes, ClassLoader loader) {
    List<EntityType> types =
        classes.stream()
            .filter(Entity.class::isAssignableFrom)
            .map(type -> new EntityType(0, type.getSimpleName()))
            .toList();
    shapes =
        new Shapes(
            classes,
            // The compiler makes a consumer's argument one of the application's classes.
            type -> type.getClassLoader() == loader || type.getNestHost() == Records.class,
            types,
            CompilerRelease.NEWEST,
            loader);
  }

  /**
   * The owner is the class that the call names, and the key is null for a static workflow.
   *
   * @throws BadCall if a worker would refuse the call
   */
  public byte[] encode(
      Class<?> owner,
      Method workflow,
      String key,
      String argumentsJson,
      UnorderedArrays unordered) {
    if (key != null && shapes.entityClass(owner.getSimpleName()) == null) {
      throw BadCall.unknown(owner.getSimpleName() + " has no entities of its own");
    }
    byte[] json = (argumentsJson.isEmpty() ? "[]" : argumentsJson).getBytes(StandardCharsets.UTF_8);
    return Catalogue.encode(
        List.of(new Endpoint(0, owner, workflow, shapes)), key, json, 0, json.length, unordered);
  }

  /**
   * The target, if there is one, and the arguments of an encoded call that has a description.
   *
   * @throws BadCall if the description is malformed
   */
  public Object[] arguments(
      Class<?> owner,
      Method workflow,
      byte[] call,
      String description,
      ResolvedCall.Resolver resolver) {
    Endpoint endpoint = new Endpoint(0, owner, workflow, shapes);
    byte[] described = DescribedArguments.append(call, description);
    return new ResolvedCall(endpoint, described, 1 + endpoint.encodedSignature.length)
        .arguments(resolver);
  }

  public String describe(Object result, int jsonLength) {
    return DescriptionWriter.describe(result, shapes.walker, jsonLength);
  }

  /** What a worker would take from that response to an effect of that class. */
  public String answerJsonIn(Class<?> effect, int status, String body) {
    Shape answer = shapes.argument(shapes.of(effect), Effect.class, 0);
    return answer.raw == Void.class ? "null" : ResponseReader.answerIn(answer, status, body);
  }

  /**
   * @throws BadCall if a worker would refuse that answer to an effect of that class
   */
  public void checkAnswer(Class<?> effect, String json) {
    JsonInput.read(
        json.toCharArray(),
        "the answer",
        parser -> {
          ArgumentEncoder.check(shapes.argument(shapes.of(effect), Effect.class, 0), parser);
          return null;
        });
  }
}
