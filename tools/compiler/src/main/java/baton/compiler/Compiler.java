package baton.compiler;

import baton.abi.jar.CompilerVersion;
import baton.abi.jar.Linkage;
import baton.abi.jar.ProgramIndex;
import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.application.CarriedInput;
import baton.compiler.application.Field;
import baton.compiler.check.Checks;
import baton.compiler.check.StringTests;
import baton.compiler.check.reach.InitialiserFeedback;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.statics.InitialiserTrial;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Rule;
import baton.compiler.diagnostics.Warning;
import baton.compiler.digests.BodyDigests;
import baton.compiler.digests.CodeGraphBuilder;
import baton.compiler.digests.FindCollectionComparators;
import baton.compiler.digests.FindFieldUses;
import baton.compiler.digests.FindIndexUses;
import baton.compiler.digests.NoteHashCodes;
import baton.compiler.emit.FrameClasses;
import baton.compiler.emit.HoistContext;
import baton.compiler.emit.JarWriter;
import baton.compiler.emit.RecordComponents;
import baton.compiler.emit.StepWriter;
import baton.compiler.emit.StepsClass;
import baton.compiler.entities.BindApi;
import baton.compiler.entities.Gates;
import baton.compiler.entities.MarkConstants;
import baton.compiler.exceptions.DeterministicExceptions;
import baton.compiler.exceptions.MarkSuppressionDisabled;
import baton.compiler.exceptions.NoteNullCauses;
import baton.compiler.exceptions.OmitStackTraces;
import baton.compiler.explain.Explanation;
import baton.compiler.fuse.FuseLookups;
import baton.compiler.jdk.Builders;
import baton.compiler.jdk.HideStandIns;
import baton.compiler.jdk.InheritedSearches;
import baton.compiler.jdk.ModificationCounts;
import baton.compiler.jdk.NoteCaptures;
import baton.compiler.jdk.RecordMethods;
import baton.compiler.jdk.RedirectCalls;
import baton.compiler.jdk.RenameLibrary;
import baton.compiler.lower.DeclareInherited;
import baton.compiler.lower.InheritOldNames;
import baton.compiler.lower.LowerFieldAccess;
import baton.compiler.lower.LowerLambdas;
import baton.compiler.meter.DepthMeter;
import baton.compiler.meter.Meters;
import baton.compiler.runs.FindLiterals;
import baton.compiler.runs.LowerRuns;
import baton.compiler.runs.NoteChanges;
import baton.compiler.runs.RunResults;
import baton.compiler.split.SplitMethod;
import baton.compiler.split.SplitProgram;
import baton.compiler.split.Splitter;
import baton.compiler.state.ArrayBarriers;
import baton.compiler.state.FieldBarriers;
import baton.compiler.state.FieldInitialisers;
import baton.compiler.state.FindMigrations;
import baton.compiler.state.GenerateCodecs;
import baton.compiler.state.KeepEnclosingEntities;
import baton.compiler.state.MigrationMethods;
import baton.compiler.state.StateClasses;
import baton.compiler.values.CompareIdentities;
import baton.compiler.values.FindValueRecords;
import baton.compiler.values.MarkCaches;
import baton.compiler.values.MarkLazyValues;
import baton.compiler.values.MarkMovableArguments;
import baton.compiler.values.SureCompareAndSets;
import baton.compiler.values.TrackCloneSources;
import baton.review.upgrade.CodeGraph;
import baton.review.upgrade.CollectionComparators;
import baton.review.upgrade.DeclaredMigration;
import baton.review.upgrade.FieldUses;
import baton.review.upgrade.IndexUse;
import baton.review.upgrade.Literals;
import baton.review.upgrade.StoredCode;
import baton.review.upgrade.UsedResults;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Runs the compiler's stages in order. Each rewrites the whole application in place, from plain
 * bytecode to plain bytecode. The same application always gives the same jar.
 */
public final class Compiler {
  /** A jar for {@code Programs.load}, how its methods were split, and what may abort in it. */
  public record Result(byte[] jar, Explanation explanation, List<Warning> warnings) {}

  private static final Duration LONGEST_SILENCE = Duration.ofSeconds(5);
  private static final int MOST_PASSES = 30;
  private static final long STACK_BYTES = 256 << 20;

  private final Application application;
  private final InitialiserFeedback feedback;
  private final FrameClasses frames;
  private final Diagnostics diagnostics;

  private Compiler(Application application, InitialiserFeedback feedback, Set<Rule> tolerated) {
    this.diagnostics = new Diagnostics(tolerated);
    this.application = application;
    this.feedback = feedback;
    this.frames = new FrameClasses(application);
  }

  /** Compiles whatever {@link ApplicationReader#read(Path)} reads. */
  public static byte[] compile(Path app) {
    return compile(ApplicationReader.read(app));
  }

  /** For people: it prints the warnings, and says every few seconds that it is still at work. */
  public static Result compileAloud(Supplier<Application> reader, PrintStream out) {
    return compileAloud(reader, Set.of(), out);
  }

  /**
   * The same, for class files that an earlier Baton has accepted. They may compare strings with
   * {@code ==}, which then aborts a request if the strings are equal.
   */
  public static Result recompileAloud(Supplier<Application> reader, PrintStream out) {
    return compileAloud(reader, Set.of(Rule.STRING_IDENTITY), out);
  }

  private static Result compileAloud(
      Supplier<Application> reader, Set<Rule> tolerated, PrintStream out) {
    long startNanos = System.nanoTime();
    AtomicReference<String> doing =
        new AtomicReference<>("reading the application, or building it with Maven");
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      long every = LONGEST_SILENCE.toSeconds();
      var _ =
          timer.scheduleAtFixedRate(
              () ->
                  out.printf(
                      "baton: still %s, after %d s%n",
                      doing.get(), Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()),
              every,
              every,
              TimeUnit.SECONDS);
      Result result =
          compile(reader.get(), tolerated, pass -> doing.set("compiling (pass " + pass + ")"));
      result.warnings().forEach(out::println);
      return result;
    }
  }

  /**
   * The application's classes are rewritten in place, so it can be compiled only once.
   *
   * @throws CompileFailed with every error that was found
   */
  public static byte[] compile(Application application) {
    return compileAndExplain(application).jar();
  }

  /** The same, for class files that this or an earlier Baton has accepted. */
  public static byte[] recompile(Application application) {
    return compile(application, Set.of(Rule.STRING_IDENTITY), _ -> {}).jar();
  }

  public static Result compileAndExplain(Application application) {
    return compile(application, Set.of(), _ -> {});
  }

  /**
   * Each pass ends by running the static initialisers. If that reveals something that the analysis
   * could not see, such as a class that is loaded by name, the application is compiled again with
   * that knowledge.
   */
  private static Result compile(Application application, Set<Rule> tolerated, IntConsumer passes) {
    InitialiserFeedback feedback = new InitialiserFeedback();
    Application latest = application;
    for (int pass = 1; pass <= MOST_PASSES; pass++) {
      passes.accept(pass);
      int known = feedback.count();
      Application fresh = pass == 1 ? application : latest.original();
      latest = fresh;
      Result result = onDeepStack(() -> new Compiler(fresh, feedback, tolerated).runStages());
      if (feedback.count() == known) {
        return result;
      }
    }
    throw new CompileFailed(
        "The static initialisers of this application's dependencies still load more classes by name after "
            + MOST_PASSES
            + " passes.");
  }

  /** Several analyses recurse along the application's calls, or along its classes' fields. */
  private static Result onDeepStack(Supplier<Result> stages) {
    Thread.Builder thread = Thread.ofPlatform().name("compile").daemon().stackSize(STACK_BYTES);
    try {
      return CompletableFuture.supplyAsync(() -> CompileFailed.guarding(stages), thread::start)
          .join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof CompileFailed report ? report : failure;
    }
  }

  private Result runStages() {
    List<DeclaredMigration> migrations = FindMigrations.of(application);
    UsedResults usedResults = new RunResults(application).used();
    LowerRuns.Lowered runs = LowerRuns.run(application, diagnostics);

    Literals literals = FindLiterals.of(application);
    Reachability reach = check(runs);
    Set<String> checkedClasses = checkedClasses(reach);
    Set<String> unmade = reach.unmadeClasses();
    Set<IndexUse> indexUses = FindIndexUses.of(application);
    KeepEnclosingEntities.run(application);
    FieldUses fieldUses = FindFieldUses.of(application);
    List<Field> cloneableCaches = lower();
    StoredCode storedCode = new StoredCode(unmade, BodyDigests.of(application));
    CodeGraphBuilder graph = new CodeGraphBuilder(application);
    CollectionComparators comparators = FindCollectionComparators.of(application);
    Set<String> hashKeepers = graph.keepersOfHashCodes();
    FieldInitialisers.extract(application, storedCode.bodies());
    HideStandIns.run(application);
    SureCompareAndSets.run(application);
    MigrationMethods.define(application);
    Set<JumpInsnNode> shortcuts = StringTests.shortcuts(application);
    Set<JumpInsnNode> generalShortcuts = StringTests.shortcutsForAnyClass(application);
    Meters.insert(application);

    // These analyses come before the passes that add code or rename types, which would mislead
    // them.
    boolean holdsBuilders = Builders.areHeld(application);
    MarkMovableArguments.run(application);
    Set<String> valueRecords =
        FindValueRecords.of(
            application, CompareIdentities.run(application, shortcuts, generalShortcuts));
    ArrayBarriers.insert(application);
    DepthMeter depth = new DepthMeter(application);

    SplitProgram program = split();
    Explanation explanation = new Explanation(application, program);
    depth.insert(writeSteps(program));

    // These passes come after splitting, so that they also rewrite the copies that hold the later
    // steps.
    MarkSuppressionDisabled.note(application);
    NoteNullCauses.note(application);
    replaceTheJdk(holdsBuilders);
    TrackCloneSources.run(application, cloneableCaches);
    trackState(valueRecords);
    NoteHashCodes.run(application, hashKeepers);

    Map<String, byte[]> resources = new HashMap<>(explanation.resources());
    resources.put(CodeGraph.RESOURCE, graph.graph().toBytes());
    resources.put(StoredCode.RESOURCE, storedCode.toBytes());
    resources.put(IndexUse.RESOURCE, IndexUse.toBytes(indexUses));
    resources.put(DeclaredMigration.RESOURCE, DeclaredMigration.toBytes(migrations));
    resources.put(UsedResults.RESOURCE, usedResults.toBytes());
    resources.put(Literals.RESOURCE, literals.toBytes());
    resources.put(FieldUses.RESOURCE, fieldUses.toBytes());
    resources.put(CollectionComparators.RESOURCE, comparators.toBytes());
    resources.put(CompilerVersion.RESOURCE, CompilerVersion.toBytes());
    resources.put(CarriedInput.RESOURCE, CarriedInput.of(application));
    byte[] jar = emit(program, resources);
    if (jar != null) {
      Linkage.check(jar);
      jar = InitialiserTrial.run(application, jar, checkedClasses, feedback);
    }
    return new Result(jar, explanation, diagnostics.warnings());
  }

  private Reachability check(LowerRuns.Lowered runs) {
    Reachability reach = Checks.run(application, runs, diagnostics, feedback);
    diagnostics.throwIfAny();
    return reach;
  }

  /** The user's classes whose static initialisers can run. A failure in one is a compile error. */
  private Set<String> checkedClasses(Reachability reach) {
    return application.methods().stream()
        .filter(method -> method.isStaticInitialiser() && reach.isChecked(method))
        .map(method -> method.owner().name)
        .collect(Collectors.toSet());
  }

  /** Returns the caches of cloneable classes. */
  private List<Field> lower() {
    MarkConstants.run(application);
    MarkLazyValues.run(application);
    List<Field> cloneableCaches = MarkCaches.run(application);
    LowerLambdas.run(application);
    InheritOldNames.run(application);
    LowerFieldAccess.run(application);
    DeclareInherited.run(application);
    NoteChanges.run(application);
    return cloneableCaches;
  }

  private SplitProgram split() {
    BindApi.run(application);
    FuseLookups.run(application);
    Set<MethodNode> gates = Gates.insert(application, frames);
    return Splitter.split(application, gates);
  }

  /** Returns the methods that hold the later steps. */
  private List<MethodNode> writeSteps(SplitProgram program) {
    List<MethodNode> resumeMethods = new ArrayList<>();
    for (SplitMethod method : program.methods()) {
      StepWriter.write(method, frames).ifPresent(resumeMethods::add);
    }
    frames.addToApplication();
    return resumeMethods;
  }

  private void replaceTheJdk(boolean holdsBuilders) {
    RecordMethods.expand(application);
    RenameLibrary.run(application, holdsBuilders);
    NoteCaptures.run(application);
    RedirectCalls.run(application);
    InheritedSearches.run(application);
  }

  private void trackState(Set<String> valueRecords) {
    Set<ClassNode> countingLists = ModificationCounts.declare(application);
    StateClasses classes = new StateClasses(application, valueRecords);
    GenerateCodecs.define(classes, FieldBarriers.insert(classes));
    ModificationCounts.copyWritesToTheJdk(countingLists);
  }

  /** Null if this pass must be repeated. */
  private byte[] emit(SplitProgram program, Map<String, byte[]> resources) {
    ProgramIndex index = StepsClass.add(application, frames, program.usesFibers());
    resources.put(ProgramIndex.RESOURCE, index.toBytes());
    OmitStackTraces.run(application);
    DeterministicExceptions.run(application);
    RecordComponents.run(application);
    HoistContext.run(application);
    InitialiserTrial.prepare(application);
    return JarWriter.write(application, resources, feedback);
  }
}
