package baton.abi.run;

import baton.Deletable;
import baton.Entity;
import baton.Sender;
import baton.Timed;
import baton.abi.ConstantEntity;
import baton.abi.EntityType;
import baton.abi.codec.CodecTable;
import baton.abi.codec.CompiledEntity;
import baton.abi.codec.FunctionCaptures;
import baton.abi.codec.RetiredFields;
import baton.abi.codec.SupersededForm;
import baton.abi.codec.TypeDictionary;
import baton.abi.jar.CompilerVersion;
import baton.abi.jar.JarLoader;
import baton.abi.jar.Jars;
import baton.abi.jar.Loading;
import baton.abi.jar.ProgramIndex;
import baton.abi.journal.Restorable;
import baton.abi.meter.Meter;
import baton.abi.values.Context;
import baton.steps.Host;
import baton.steps.Limits;
import baton.steps.Runner;
import baton.steps.UnreadableState;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;
import baton.steps.calls.HiddenIndex;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.HiddenState;
import baton.steps.calls.InternalCall;
import baton.steps.calls.StaleCall;
import baton.steps.calls.StateJson;
import baton.steps.program.DeployHistory;
import baton.steps.program.Program;
import baton.steps.release.CompilerRelease;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A loaded jar. Nothing in it changes after loading, but for the note of what it has stored. */
public final class CompiledProgram implements Program {
  /** Stands for the number of a workflow that has no compiled code. */
  private static final int REWRITE = -1;

  /** The classes whose hash codes have escaped, in a static initialiser or since. */
  final Set<Class<?>> escapedHashes = ConcurrentHashMap.newKeySet();

  private final JarLoader loader;
  private final boolean isTracing;
  private final boolean isOfEarlierCompiler;
  private final CompilerRelease compiler;
  private final ProgramIndex index;
  private final Steps steps;
  private final List<EntityType> entityTypes;
  private final Map<Class<?>, EntityType> typesByClass;
  private final LazyConstants lazyConstants;
  private final CodecTable codecs;
  private final Catalogue catalogue;
  private final Endpoint[] endpoints;
  private final int[] workflowOfEndpoint;
  private final String[] endpointNames;
  private final DeployHistory history;

  /**
   * The limit on call depth that every request starts with. It is lowered if a static holds a long
   * chain of composed functions, which any request may run, and which needs room on the stack.
   */
  private int depthLimit = Integer.MAX_VALUE;

  /** Loads the jar, and runs its static initialisers. Other modules use {@code Programs}. */
  public static CompiledProgram load(byte[] jar, boolean isTracing) {
    return load(new JarLoader(jar), isTracing);
  }

  /** The loader must have loaded no class yet. */
  public static CompiledProgram load(JarLoader loader, boolean isTracing) {
    return FunctionCaptures.recording(() -> new CompiledProgram(loader, isTracing));
  }

  private final boolean movesRuns;

  private CompiledProgram(JarLoader loader, boolean isTracing) {
    byte[] indexBytes = loader.entry(ProgramIndex.RESOURCE);
    if (indexBytes == null) {
      throw new IllegalArgumentException("The jar was not compiled by Baton.");
    }
    typesByClass = new IdentityHashMap<>();
    lazyConstants = new LazyConstants(() -> new Execution(this, null));
    this.loader = loader;
    this.isTracing = isTracing;
    isOfEarlierCompiler = CompilerVersion.isEarlier(loader);
    compiler = CompilerVersion.releaseOf(loader);
    index = ProgramIndex.fromBytes(indexBytes);
    history = DeployHistory.fromBytes(loader.entry(DeployHistory.RESOURCE));
    steps = newSteps();
    entityTypes = index.entities().stream().<EntityType>map(this::addEntityType).toList();
    Context outer = Context.install(new Execution(this, null));
    try {
      List<Class<?>> classes =
          Loading.of(loader, () -> InitialiserWatch.initialise(index.classes(), this::initialise));
      movesRuns = classes.stream().anyMatch(HiddenRun::isMovedWait);
      RetiredFields retired = RetiredFields.fromBytes(loader.entry(RetiredFields.RESOURCE));
      TypeDictionary dictionary = TypeDictionary.fromBytes(loader.entry(TypeDictionary.RESOURCE));
      Set<Class<?>> hashes = loader.entry(Jars.CODE_GRAPH) == null ? null : escapedHashes;
      codecs =
          new CodecTable(
              classes, entityTypes, retired, dictionary, lazyConstants, hashes, compiler);
      depthLimit = Math.min(depthLimit, lazyConstants.finish());
      catalogue = Catalogue.of(classes, entityTypes, compiler);
      catalogue.nameConstants(classes);
    } finally {
      Context.install(outer);
    }
    endpoints = catalogue.endpoints().toArray(Endpoint[]::new);
    Map<String, Integer> numbers = new HashMap<>();
    index.workflows().forEach(name -> numbers.put(name, numbers.size()));
    workflowOfEndpoint =
        Arrays.stream(endpoints).mapToInt(each -> workflowOf(each, numbers)).toArray();
    endpointNames =
        Arrays.stream(endpoints)
            .map(each -> each.owner().getSimpleName() + "." + each.method().getName())
            .toArray(String[]::new);
  }

  private CompiledProgram(CompiledProgram original) {
    loader = original.loader;
    isTracing = original.isTracing;
    isOfEarlierCompiler = original.isOfEarlierCompiler;
    compiler = original.compiler;
    index = original.index;
    steps = original.steps;
    entityTypes = original.entityTypes;
    typesByClass = original.typesByClass;
    lazyConstants = original.lazyConstants;
    catalogue = original.catalogue;
    endpoints = original.endpoints;
    workflowOfEndpoint = original.workflowOfEndpoint;
    endpointNames = original.endpointNames;
    history = original.history;
    depthLimit = original.depthLimit;
    movesRuns = original.movesRuns;
    codecs = new CodecTable(original.codecs, escapedHashes);
  }

  @Override
  public Program forScratchState() {
    return new CompiledProgram(this);
  }

  LazyConstants lazyConstants() {
    return lazyConstants;
  }

  private Steps newSteps() {
    try {
      return (Steps) load(Steps.CLASS_NAME, true).getConstructor().newInstance();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("The jar's steps cannot be loaded.", e);
    }
  }

  private EntityType addEntityType(String className) {
    Class<?> type = load(className, false);
    typesByClass.put(
        type,
        new EntityType(
            typesByClass.size(),
            type.getSimpleName(),
            type.isAnnotationPresent(ConstantEntity.class),
            Deletable.class.isAssignableFrom(type),
            Timed.class.isAssignableFrom(type) || Sender.class.isAssignableFrom(type)));
    return typesByClass.get(type);
  }

  private Class<?> initialise(String className) {
    Meter meter = Context.current().meter;
    meter.begin(Limits.DEFAULT);
    Class<?> type = load(className, true);
    // The JDK keeps an enum's constants once asked, and so never needs a context to ask again.
    var _ = type.getEnumConstants();
    if (meter.depthLimit() < Limits.DEFAULT.depth()) {
      depthLimit = Math.min(depthLimit, meter.depthLimit());
    }
    return type;
  }

  private Class<?> load(String className, boolean initialises) {
    try {
      return Class.forName(className, initialises, loader);
    } catch (ClassNotFoundException | Error e) {
      Throwable reason = e instanceof ExceptionInInitializerError ? e.getCause() : e;
      throw new IllegalArgumentException(className + " cannot be initialised: " + reason, e);
    }
  }

  private static int workflowOf(Endpoint endpoint, Map<String, Integer> numbers) {
    Method method = endpoint.method();
    if (method.getName().equals(HiddenMembers.REWRITE)) {
      return REWRITE;
    }
    String descriptor =
        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .toMethodDescriptorString();
    String name = method.getDeclaringClass().getName() + "." + method.getName() + descriptor;
    int workflow = numbers.getOrDefault(name, -1);
    if (workflow < 0) {
      throw new IllegalArgumentException("The jar has no step for " + name);
    }
    return workflow;
  }

  @Override
  public List<EntityType> entityTypes() {
    return entityTypes;
  }

  @Override
  public List<Class<?>> classes() {
    return index.classes().stream().<Class<?>>map(name -> load(name, false)).toList();
  }

  @Override
  public Class<?> classOf(EntityType type) {
    return load(index.entities().get(type.number()), false);
  }

  @Override
  public Runner newRunner(Host host) {
    return new StepRunner(this, host);
  }

  @Override
  public Catalogue catalogue() {
    return catalogue;
  }

  @Override
  public String workflowOf(byte[] call) {
    try {
      if (InternalCall.isInternal(call)) {
        InternalCall internal = InternalCall.decode(call);
        return switch (internal) {
          case InternalCall.Answer answer -> answer.effectName() + ".onAnswer";
          case InternalCall.Wake _ -> internal.typeName() + ".wake";
          case InternalCall.Rewrite _ -> internal.typeName() + ".rewrite";
          case InternalCall.RenewFences _ -> "Index.renewFences";
        };
      }
      return nameOf(catalogue.open(call).endpoint().number());
    } catch (StaleCall removed) {
      return Program.super.workflowOf(call);
    }
  }

  @Override
  public boolean wasOnceLogged(byte[] read) {
    return history.loggedWorkflows().contains(workflowOf(read));
  }

  @Override
  public String stateJson(EntityType type, String key, byte[] state) {
    StepRunner reader = new StepRunner(this, null);
    return reader.json(type, key, state, StateJson.Length.SHORT);
  }

  @Override
  public StateWriter newStateWriter() {
    StepRunner reader = new StepRunner(this, null);
    return (type, key, state) -> reader.json(type, key, state, StateJson.Length.WHOLE);
  }

  boolean movesRuns() {
    return movesRuns;
  }

  /** One layout is the class's own, and any other is that of a dropped wait. */
  @Override
  public boolean hasDroppedWaits() {
    return codecs.dictionary().countLayoutsOf(HiddenRun.WAIT_CLASS) > 1;
  }

  @Override
  public StateTest newDroppedWaitTest() {
    if (!hasDroppedWaits()) {
      return Program.super.newDroppedWaitTest();
    }
    StepRunner reader = new StepRunner(this, null);
    Map<String, EntityType> types = typesByName();
    return (typeName, key, state) ->
        types.get(typeName).hasPending()
            && reader.isAtADroppedWait(types.get(typeName), key, state);
  }

  @Override
  public Optional<StateTest> newDroppedValueTest() {
    if (codecs.retired().counts().isEmpty()
        && !hasDroppedWaits()
        && !codecs.dictionary().hasMigrations()) {
      return Optional.empty();
    }
    StepRunner reader = new StepRunner(this, null);
    Map<String, EntityType> types = typesByName();
    return Optional.of(
        (typeName, key, state) ->
            unlessSuperseded(
                () -> reader.holdsDroppedValues(types.get(typeName), key, state), false));
  }

  @Override
  public StateTest newInnerNodeTest() {
    StepRunner reader = new StepRunner(this, null);
    EntityType nodes = typesByName().get(HiddenIndex.NODE_TYPE);
    return (typeName, key, state) ->
        HiddenIndex.isNode(typeName) && reader.isInnerNode(nodes, key, state);
  }

  @Override
  public StateTest newDroppedComponentTest() {
    StepRunner reader = new StepRunner(this, null);
    Map<String, EntityType> types = typesByName();
    Set<String> dropped = new HashSet<>();
    codecs
        .retired()
        .counts()
        .forEach(
            (className, fields) -> {
              // An effect's body has only the key of an entity.
              if (!Entity.class.isAssignableFrom(codecs.classNamed(className))) {
                dropped.addAll(fields.keySet());
              }
            });
    return (typeName, key, state) ->
        !dropped.isEmpty()
            && types.get(typeName).hasPending()
            && unlessSuperseded(
                () -> reader.sendsAnyOf(dropped, types.get(typeName), key, state), false);
  }

  @Override
  public WaitReader newWaitReader() {
    StepRunner reader = new StepRunner(this, null);
    Map<String, EntityType> types = typesByName();
    return (typeName, key, state) -> reader.waitOf(types.get(typeName), key, state);
  }

  @Override
  public KindReader newLiveKindReader() {
    StepRunner reader = new StepRunner(this, null);
    Map<String, EntityType> types = typesByName();
    return (typeName, key, state) ->
        unlessSuperseded(() -> reader.liveKindsIn(types.get(typeName), key, state), new BitSet());
  }

  /** For those who read each form that a snapshot's parts have, and not only an entity's last. */
  private static <T> T unlessSuperseded(Supplier<T> reading, T otherwise) {
    try {
      return reading.get();
    } catch (UnreadableState problem) {
      if (SupersededForm.isCauseOf(problem)) {
        return otherwise;
      }
      throw problem;
    }
  }

  /** A jar of 0.3.1 has no record of its sweep. */
  @Override
  public boolean awaitsSweep(BitSet storedKinds) {
    return compiler.isAtLeast(CompilerRelease.V0_4_0)
        ? codecs.dictionary().awaitsSweep(storedKinds)
        : hasDroppedWaits();
  }

  @Override
  public void noteSwept() {
    codecs.noteSwept();
  }

  public Sandbox newSandbox() {
    return new ProgramSandbox(this, typesByName());
  }

  /**
   * Runs the application's code within the limits of one request. It has no host and no request, so
   * it fails if it reaches for either.
   */
  public <T> T metered(Supplier<T> work) {
    return inspect(
        () -> {
          Execution.current().journal.beginEpoch();
          Execution.current().meter.begin(Limits.DEFAULT);
          return work.get();
        });
  }

  private Map<String, EntityType> typesByName() {
    Map<String, EntityType> types = new HashMap<>();
    entityTypes.forEach(type -> types.put(type.name(), type));
    return types;
  }

  @Override
  public BitSet storedKinds() {
    return codecs.storedNumbers();
  }

  @Override
  public <T> T inspect(Supplier<T> work) {
    Execution execution = new Execution(this, null);
    execution.values.open(codecs);
    Context outer = Context.install(execution);
    try {
      return work.get();
    } finally {
      Context.install(outer);
    }
  }

  @Override
  public byte[] resource(String name) {
    byte[] entry = loader.entry(name);
    return entry == null ? null : entry.clone();
  }

  int depthLimit() {
    return depthLimit;
  }

  @Override
  public boolean isTracing() {
    return isTracing;
  }

  @Override
  public boolean isOfEarlierCompiler() {
    return isOfEarlierCompiler;
  }

  @Override
  public CompilerRelease compiler() {
    return compiler;
  }

  ProgramIndex index() {
    return index;
  }

  Steps steps() {
    return steps;
  }

  public CodecTable codecs() {
    return codecs;
  }

  /** Null unless it is a concrete entity class. */
  EntityType typeOf(Class<?> type) {
    return typesByClass.get(type);
  }

  Endpoint endpoint(int number) {
    return endpoints[number];
  }

  Object invoke(int endpoint, Object[] arguments) {
    int workflow = workflowOfEndpoint[endpoint];
    return workflow == REWRITE ? rewrite(Execution.current()) : steps.invoke(workflow, arguments);
  }

  /** The journal's entry makes the entity count as written, so that it is encoded again. */
  private static Boolean rewrite(Execution execution) {
    CompiledEntity entity = (CompiledEntity) execution.cell.entity;
    byte[] earlier = entity.batonEarlierForm;
    execution.journal.record(
        (Restorable) (_, _, _) -> entity.batonEarlierForm = earlier, 0, 0, null);
    entity.batonEarlierForm = null;
    if (HiddenRun.of(entity).filter(HiddenRun::isAtADroppedWait).isPresent()) {
      // Only a wake can begin its keepFor(), and the wait may have had no deadline.
      long timer = HiddenState.replaceTimer(entity, TimersAndEffects.timerFor(Requests.time()));
      execution.journal.record(
          (Restorable) (_, _, _) -> HiddenState.replaceTimer(entity, timer), 0, 0, null);
    }
    return true;
  }

  String nameOf(int endpoint) {
    return endpointNames[endpoint];
  }
}
