package baton.steps.calls;

import baton.Workflow;
import baton.abi.EntityType;
import baton.steps.PendingEffect;
import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import baton.steps.bytes.MalformedBytes;
import baton.steps.release.CompilerRelease;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The workflows of one program. Safe to share between threads. */
public final class Catalogue {
  /** Makes parsers for what clients send, with bounds on nesting and on the length of numbers. */
  public static final JsonFactory JSON =
      JsonInput.factoryBuilder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(256)
                  .maxNumberLength(ScalarConversions.MAX_DIGITS)
                  .build())
          .build();

  private record Name(String className, String methodName, boolean isStatic) {}

  private static final Endpoint[] NONE = {};

  private final List<Endpoint> workflows = new ArrayList<>();
  private boolean hasReads;
  private Set<String> signedInNames = Set.of();
  private final Map<String, Endpoint> bySignature = new HashMap<>();
  private final Map<Name, List<Endpoint>> byName = new HashMap<>();
  private final Map<Name, Endpoint> internal = new HashMap<>();

  /** An encoded signature starts with its length, which tells most workflows apart. */
  private final Endpoint[][] byFirstByte = new Endpoint[256][];

  private final Shapes shapes;

  private Catalogue(Shapes shapes) {
    this.shapes = shapes;
    Arrays.fill(byFirstByte, NONE);
  }

  /** Finds the workflows among all of an application's classes, without initialising any. */
  public static Catalogue of(Collection<? extends Class<?>> classes, List<EntityType> types) {
    return of(classes, types, CompilerRelease.NEWEST);
  }

  /** The same, with the JSON forms of the release that compiled them. */
  public static Catalogue of(
      Collection<? extends Class<?>> classes, List<EntityType> types, CompilerRelease compiler) {
    Shapes shapes = new Shapes(classes, types, compiler);
    Catalogue catalogue = new Catalogue(shapes);
    classes.stream()
        .sorted(Comparator.comparing(Class::getName))
        .filter(type -> !type.isAnonymousClass() && !type.isSynthetic())
        .forEach(type -> catalogue.addWorkflows(type, type, shapes));
    for (EntityType type : types) {
      if (shapes.entityClass(type.name()) instanceof Shapes.EntityClass entity) {
        catalogue.add(entity.javaClass(), HiddenMembers.rewriteMethod(), shapes);
        // An index's nodes are no class of the application's.
        Arrays.stream(entity.javaClass().getDeclaredMethods())
            .filter(method -> method.getName().equals(HiddenMembers.RENEW_FENCES))
            .filter(method -> method.isAnnotationPresent(Workflow.class))
            .forEach(method -> catalogue.add(entity.javaClass(), method, shapes));
      }
    }
    return catalogue;
  }

  /** The most derived declaration comes first, and hides the others. */
  private void addWorkflows(Class<?> owner, Class<?> declaring, Shapes shapes) {
    if (!shapes.isApplicationClass(declaring)) {
      return;
    }
    Shapes.EntityClass entity = shapes.entityClass(owner.getSimpleName());
    boolean hasInstances = entity != null && entity.javaClass() == owner;
    Arrays.stream(declaring.getDeclaredMethods())
        .filter(method -> method.isAnnotationPresent(Workflow.class) && !method.isSynthetic())
        .filter(method -> Modifier.isPublic(method.getModifiers()))
        .filter(method -> hasInstances || Modifier.isStatic(method.getModifiers()))
        .sorted(Comparator.comparing(Method::getName).thenComparing(Method::toString))
        .forEach(method -> add(owner, method, shapes));
    addWorkflows(owner, declaring.getSuperclass(), shapes);
    for (Class<?> parent : declaring.getInterfaces()) {
      addWorkflows(owner, parent, shapes);
    }
  }

  private void add(Class<?> owner, Method method, Shapes shapes) {
    if (!bySignature.containsKey(Endpoint.signature(owner, method))) {
      method.setAccessible(true);
      Endpoint endpoint = new Endpoint(workflows.size(), owner, method, shapes);
      workflows.add(endpoint);
      bySignature.put(endpoint.signature, endpoint);
      hasReads |= endpoint.isReadOnly();
      if (endpoint.isSignedIn()) {
        signedInNames =
            Stream.concat(
                    signedInNames.stream(),
                    Stream.of(owner.getSimpleName() + "." + method.getName()))
                .collect(Collectors.toUnmodifiableSet());
      }
      int first = endpoint.encodedSignature[0] & 0xFF;
      byFirstByte[first] = Arrays.copyOf(byFirstByte[first], byFirstByte[first].length + 1);
      byFirstByte[first][byFirstByte[first].length - 1] = endpoint;
      Name name = new Name(owner.getSimpleName(), method.getName(), endpoint.isStatic());
      if (endpoint.isHidden()) {
        internal.put(name, endpoint);
      } else {
        byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(endpoint);
      }
    }
  }

  /** Those that clients may call. */
  public List<Endpoint> workflows() {
    return workflows.stream().filter(endpoint -> !endpoint.isHidden()).toList();
  }

  /** The workflows and the targets of wakes and answers, each at the index of its number. */
  public List<Endpoint> endpoints() {
    return List.copyOf(workflows);
  }

  /** False for code that uses no index, or that a release before 0.4.0 compiled. */
  public boolean canRenewFences() {
    return internal.containsKey(new Name(HiddenIndex.NODE_TYPE, HiddenMembers.RENEW_FENCES, false));
  }

  /** Whether entities of that class take answers to effects of that class. */
  public boolean canAnswer(String typeName, String effectName) {
    return endpointOfAnswer(typeName, effectName) != null;
  }

  /** Null if there is none. */
  private Endpoint endpointOfAnswer(String typeName, String effectName) {
    String method = HiddenMembers.ANSWER + effectName;
    if (!(internal.get(new Name(effectName, method, true)) instanceof Endpoint form)) {
      return internal.get(new Name(typeName, method, false)); // Only a jar of 0.2 has this.
    }
    String taker =
        form.parameters.length == 1 ? HiddenMembers.TAKE_EMPTY_ANSWER : HiddenMembers.TAKE_ANSWER;
    return internal.get(new Name(typeName, taker, false)) instanceof Endpoint workflow
        ? new Endpoint(workflow, form)
        : null;
  }

  /**
   * The JSON form of an effect. It may run the effect's accessors.
   *
   * @throws ResultTooLarge if it is over {@code maxBytes}, or has a cycle
   */
  public byte[] jsonOf(Object effect, int maxBytes) {
    return ResultWriter.toEffectBody(effect, shapes, maxBytes);
  }

  /** Likewise, that of a value with no declared type. */
  public byte[] jsonOfValue(Object value, int maxBytes) {
    return ResultWriter.toJsonOfAnyType(value, shapes, maxBytes);
  }

  /** The simple names of the classes of effects, in order. */
  public List<String> effectNames() {
    return internal.keySet().stream()
        .filter(name -> name.methodName().equals(HiddenMembers.ANSWER + name.className()))
        .map(Name::className)
        .sorted()
        .toList();
  }

  /**
   * The call that gives a webhook's body to a workflow. A {@code String} gets it as it came, and
   * another type gets those parts of its JSON that it has a place for.
   *
   * @throws BadCall if the workflow takes no webhook, or the body does not fit
   */
  public byte[] encodeWebhook(String className, String methodName, String body) {
    Shape shape = takerOfWebhooks(className, methodName).parameters[0].shape();
    String json =
        shape.raw == String.class
            ? new String(new JsonWriter().string(body).toByteArray(), StandardCharsets.UTF_8)
            : ResponseReader.valueIn(shape, body);
    return encode(className, null, methodName, "[" + json + "]");
  }

  /**
   * @throws BadCall unless it is a static workflow that may write, with one parameter
   */
  public Endpoint takerOfWebhooks(String className, String methodName) {
    List<Endpoint> found = overloads(className, null, methodName);
    if (found.size() > 1
        || found.getFirst().parameters.length != 1
        || found.getFirst().isReadOnly()) {
      throw BadCall.malformed(
          BadCall.quote(className + "." + methodName)
              + " takes no webhook, since it is read-only or has not exactly one parameter");
    }
    return found.getFirst();
  }

  /**
   * The answer in a receiver's response, which may say more than the effect wants to know.
   *
   * @throws BadCall if the rest does not fit the effect's type of answer
   */
  public InternalCall.Answer answerIn(
      String typeName, String key, PendingEffect effect, int status, String body) {
    return answer(typeName, key, effect, answerJsonIn(typeName, effect, status, body));
  }

  /** Only the JSON of that answer, which is not checked against its type. */
  public String answerJsonIn(String typeName, PendingEffect effect, int status, String body) {
    return answerShape(typeName, effect)
        .map(shape -> ResponseReader.answerIn(shape, status, body))
        .orElse("null");
  }

  /** The effect's type of answer, or nothing for an {@code Effect<Void>}. */
  public Optional<Shape> answerShape(String typeName, PendingEffect effect) {
    Member[] parameters =
        endpointOf(new InternalCall.Answer(typeName, "", effect.className(), effect.id(), ""))
            .parameters;
    return parameters.length == 1 ? Optional.empty() : Optional.of(parameters[1].shape());
  }

  /**
   * The answer that is exactly this body. It runs none of the application's code.
   *
   * @throws BadCall if the body does not fit the effect's type of answer
   */
  public InternalCall.Answer answer(
      String typeName, String key, PendingEffect effect, String body) {
    String json = body.isBlank() ? "null" : body.strip();
    InternalCall.Answer answer =
        new InternalCall.Answer(typeName, key, effect.className(), effect.id(), json);
    Endpoint endpoint = endpointOf(answer);
    boolean expectsNothing = endpoint.parameters.length == 1;
    boolean isOptional =
        !expectsNothing && endpoint.parameters[1].shape().form == JsonKind.OPTIONAL;
    if (!isOptional && expectsNothing != json.equals("null")) {
      throw BadCall.malformed(
          expectsNothing
              ? "the answer to " + effect.name() + " must be empty"
              : "the answer is empty");
    }
    var _ = translate(answer, endpoint);
    return answer;
  }

  public boolean isRun(String typeName) {
    return internal.containsKey(new Name(typeName, HiddenMembers.RUN_STATUS, false));
  }

  /** The type of the result of each class of runs, by the class's name. */
  public SortedMap<String, Shape> runResults() {
    SortedMap<String, Shape> results = new TreeMap<>();
    internal.forEach(
        (name, endpoint) -> {
          if (name.methodName().equals(HiddenMembers.RUN_STATUS)) {
            results.put(name.className(), endpoint.result().element());
          }
        });
    return results;
  }

  /**
   * The read that gives a run's state, and its wait or its result.
   *
   * @throws BadCall if there is no such class of runs
   */
  public byte[] encodeRunStatus(String typeName, String key) {
    return encodeOfRun(typeName, key, HiddenMembers.RUN_STATUS, "[]");
  }

  /**
   * @throws BadCall if there is no such class of runs
   */
  public byte[] encodeRunCancel(String typeName, String key, boolean force) {
    return encodeOfRun(typeName, key, HiddenMembers.RUN_CANCEL, "[" + force + "]");
  }

  private byte[] encodeOfRun(String typeName, String key, String method, String arguments) {
    if (!isRun(typeName)) {
      throw BadCall.unknown("there is no class of runs " + BadCall.quote(typeName));
    }
    byte[] json = arguments.getBytes(StandardCharsets.US_ASCII);
    return encode(
        List.of(internal.get(new Name(typeName, method, false))),
        key,
        json,
        0,
        json.length,
        UnorderedArrays.NONE);
  }

  private Endpoint endpointOf(InternalCall call) {
    String type = call.typeName();
    Endpoint endpoint =
        switch (call) {
          case InternalCall.Answer answer -> endpointOfAnswer(type, answer.effectName());
          case InternalCall.Wake _ -> internal.get(new Name(type, HiddenMembers.WAKE, false));
          case InternalCall.Rewrite _ -> internal.get(new Name(type, HiddenMembers.REWRITE, false));
          case InternalCall.RenewFences _ ->
              internal.get(new Name(type, HiddenMembers.RENEW_FENCES, false));
        };
    if (endpoint == null) {
      throw BadCall.unknown(BadCall.quote(call.typeName()) + " has no such timer or effect");
    }
    return endpoint;
  }

  /** Gives the call of the method that the compiler has added for it. */
  private static byte[] translate(InternalCall call, Endpoint endpoint) {
    if (!(call instanceof InternalCall.Answer answer)) {
      return new ByteWriter()
          .writeByte(CallBytes.HAS_TARGET)
          .writeString(endpoint.signature)
          .writeString(call.key())
          .toByteArray();
    }
    JsonWriter arguments = new JsonWriter().mark('[').string(answer.effectId());
    if (endpoint.parameters.length > 1) {
      arguments.mark(',').raw(answer.json().getBytes(StandardCharsets.UTF_8));
    }
    byte[] json = arguments.mark(']').toByteArray();
    return encode(List.of(endpoint), call.key(), json, 0, json.length, UnorderedArrays.NONE);
  }

  /**
   * Its bytes for the log. An answer's JSON is followed by the form that runs, so that no outcome
   * depends on a parser. Workers of 0.3.0 would ignore that form, so their jars get none.
   */
  public byte[] encode(InternalCall call) {
    byte[] bytes = call.toBytes();
    return call instanceof InternalCall.Answer && shapes.compiler.isAtLeast(CompilerRelease.V0_3_1)
        ? new ByteWriter()
            .writeRaw(bytes, 0, bytes.length)
            .writeBytes(translate(call, endpointOf(call)))
            .toByteArray()
        : bytes;
  }

  /**
   * Checks a call and gives its bytes for the log. It runs none of the application's code.
   *
   * @param key the target's key, or null for a static workflow
   * @throws BadCall if the call fits no workflow
   */
  public byte[] encode(String className, String key, String methodName, String argumentsJson) {
    byte[] json = argumentsJson.getBytes(StandardCharsets.UTF_8);
    return encode(className, key, methodName, json, 0, json.length);
  }

  /** The same, for arguments in UTF-8. No text at all means no arguments. */
  public byte[] encode(
      String className, String key, String methodName, byte[] json, int offset, int length) {
    return encode(className, key, methodName, json, offset, length, UnorderedArrays.NONE);
  }

  /** The same, for a caller that says which of its collections are sets. */
  public byte[] encode(
      String className,
      String key,
      String methodName,
      byte[] json,
      int offset,
      int length,
      UnorderedArrays unordered) {
    if (length == 0) {
      return encode(className, key, methodName, "[]");
    }
    return encode(overloads(className, key, methodName), key, json, offset, length, unordered);
  }

  static byte[] encode(
      List<Endpoint> overloads,
      String key,
      byte[] json,
      int offset,
      int length,
      UnorderedArrays unordered) {
    Endpoint endpoint =
        overloads.size() == 1 ? overloads.getFirst() : byArity(overloads, json, offset, length);
    return JsonInput.read(
        json,
        offset,
        length,
        "the arguments",
        parser -> {
          parser.nextToken();
          return ArgumentEncoder.encode(endpoint, key, parser, unordered);
        });
  }

  /**
   * The same in a single pass, for arguments that begin at the parser's current token. Returns
   * null, and reads nothing, if the workflow is overloaded and so needs two passes.
   */
  public byte[] encodeInPlace(String className, String key, String methodName, JsonParser parser)
      throws IOException {
    List<Endpoint> overloads = overloads(className, key, methodName);
    return overloads.size() == 1
        ? ArgumentEncoder.encode(overloads.getFirst(), key, parser, UnorderedArrays.NONE)
        : null;
  }

  /** Whether this jar's record of that call could name other sets, and not say which. */
  public boolean needsGuesses(byte[] call) {
    return CallBytes.hasCollection(call) && !shapes.compiler.isAtLeast(CompilerRelease.V0_4_1);
  }

  /**
   * Adds a client's {@linkplain RetryTerms digests}, which may be null, to a call that has just
   * been encoded. Earlier workers would store none, so their jars get none.
   *
   * @throws BadCall if they are malformed
   */
  public byte[] withDigests(byte[] call, String digests) {
    return digests != null && shapes.compiler.isAtLeast(CompilerRelease.V0_4_1)
        ? RetryTerms.withDigests(call, digests)
        : call;
  }

  /**
   * Adds to a call that this catalogue has just encoded what its client says of the arguments.
   * Earlier workers would ignore that, so their jars get only what those knew.
   *
   * @throws BadCall if the description is malformed, or is needed and the jar takes none
   */
  public byte[] mark(byte[] call, Exactness exactness) {
    if (exactness.isExact() && shapes.compiler.isAtLeast(CompilerRelease.V0_3_1)) {
      call[0] |= CallBytes.IS_EXACT;
    }
    if (exactness.description() != null && shapes.walker != null) {
      return DescribedArguments.append(call, exactness.description());
    } else if (exactness.needsDescription()) {
      throw BadCall.malformed(
          shapes.walker != null
              ? "the description is missing"
              : "these arguments would arrive otherwise than they are, until code that Baton 0.4.0 has compiled is deployed");
    }
    return call;
  }

  /**
   * Names the constants in those classes, which must be initialised. It must precede every call,
   * since reading a collection may count against a request's limits.
   */
  public void nameConstants(List<Class<?>> classes) {
    if (shapes.walker != null) {
      classes.forEach(type -> shapes.walker.constants().add(type, shapes.walker));
    }
  }

  /** The workflows for signed-in users, each as {@code Class.method}. */
  public Set<String> signedInNames() {
    return signedInNames;
  }

  /** Whether a call that this catalogue has encoded is of a read-only workflow. */
  public boolean isRead(byte[] call) {
    return hasReads && open(call).endpoint().isReadOnly();
  }

  /**
   * Whether another version would take a call that this one has encoded, with the same meaning.
   * That is never so for an answer, since it lacks whatever this version had no use for.
   */
  public boolean readsLike(Catalogue other, byte[] call) {
    if (InternalCall.isInternal(call)) {
      return !(InternalCall.decode(call) instanceof InternalCall.Answer);
    }
    Endpoint endpoint = open(call).endpoint();
    return other.bySignature.get(endpoint.signature) instanceof Endpoint counterpart
        && counterpart.form().equals(endpoint.form());
  }

  /**
   * Finds the workflow of a logged call.
   *
   * @throws StaleCall if a deploy has removed it
   */
  public ResolvedCall open(byte[] call) {
    for (Endpoint endpoint : call.length < 2 ? NONE : byFirstByte[call[1] & 0xFF]) {
      byte[] signature = endpoint.encodedSignature;
      int end = 1 + signature.length;
      if (end <= call.length && Arrays.equals(call, 1, end, signature, 0, signature.length)) {
        return new ResolvedCall(endpoint, call, end);
      }
    }
    try {
      ByteReader in = new ByteReader(call);
      if (InternalCall.isInternal(call)) {
        InternalCall decoded = InternalCall.decode(in);
        Endpoint endpoint = endpointOf(decoded);
        byte[] runnable = in.hasMore() ? in.readBytes() : translate(decoded, endpoint);
        return new ResolvedCall(endpoint, runnable, 1 + endpoint.encodedSignature.length);
      }
      in.skip(1);
      throw new StaleCall("there is no workflow " + in.readString());
    } catch (MalformedBytes | BadCall e) {
      throw new StaleCall(e.getMessage());
    }
  }

  private List<Endpoint> overloads(String className, String key, String methodName) {
    List<Endpoint> found = byName.get(new Name(className, methodName, key == null));
    if (found != null) {
      return found;
    }
    String name = BadCall.quote(className + "." + methodName);
    if (!byName.containsKey(new Name(className, methodName, key != null))) {
      throw BadCall.unknown("there is no workflow " + name);
    }
    throw BadCall.unknown(
        name + (key == null ? " needs the key of an entity" : " is static, and takes no key"));
  }

  /** The compiler refuses overloads, but a class may inherit them from two unrelated types. */
  private static Endpoint byArity(List<Endpoint> overloads, byte[] json, int offset, int length) {
    int arity = JsonInput.read(json, offset, length, "the arguments", Catalogue::countArguments);
    for (Endpoint endpoint : overloads) {
      if (endpoint.parameters.length == arity) {
        return endpoint;
      }
    }
    throw BadCall.malformed(arity + " arguments fit none of " + overloads);
  }

  private static int countArguments(JsonParser parser) throws IOException {
    int count = 0;
    parser.nextToken();
    for (JsonToken token; (token = parser.nextToken()) != null && !token.isStructEnd(); ) {
      count += token == JsonToken.FIELD_NAME ? 0 : 1;
      parser.skipChildren();
    }
    return count;
  }
}
