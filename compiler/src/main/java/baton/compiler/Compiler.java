package baton.compiler;

import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.check.Checks;
import baton.compiler.check.statics.InitialiserTrial;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.emit.FrameClasses;
import baton.compiler.emit.HoistContext;
import baton.compiler.emit.JarWriter;
import baton.compiler.emit.RecordComponents;
import baton.compiler.emit.StepWriter;
import baton.compiler.emit.StepsClass;
import baton.compiler.entities.BindApi;
import baton.compiler.entities.Gates;
import baton.compiler.entities.MarkConstants;
import baton.compiler.exceptions.CheapExceptions;
import baton.compiler.exceptions.GivenCauses;
import baton.compiler.exceptions.QuietExceptions;
import baton.compiler.exceptions.SteadyExceptions;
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
import baton.compiler.lower.LowerFieldAccess;
import baton.compiler.lower.LowerLambdas;
import baton.compiler.meter.DepthMeter;
import baton.compiler.meter.Meters;
import baton.compiler.orders.SortOrders;
import baton.compiler.split.SplitMethod;
import baton.compiler.split.SplitProgram;
import baton.compiler.split.Splitter;
import baton.compiler.state.ArrayBarriers;
import baton.compiler.state.Codecs;
import baton.compiler.state.FieldBarriers;
import baton.compiler.state.FieldInitialisers;
import baton.compiler.state.StateClasses;
import baton.compiler.values.CompareIdentities;
import baton.compiler.values.FreeRecords;
import baton.compiler.values.OfferArguments;
import baton.steps.jar.Linkage;
import baton.steps.jar.ProgramIndex;
import baton.steps.upgrade.Orders;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The stages, in order. Each rewrites the whole application in place, from plain bytecode to plain
 * bytecode. The same application always gives the same jar.
 */
public final class Compiler {
  /** A jar for {@code Programs.load}, and how its methods were split. */
  public record Result(byte[] jar, Explanation explanation) {}

  private final Application application;
  private final FrameClasses frames;

  private Compiler(Application application) {
    this.application = application;
    this.frames = new FrameClasses(application);
  }

  /** Compiles a folder of sources, a folder of classes or a jar. */
  public static byte[] compile(Path app) {
    return compile(ApplicationReader.read(app));
  }

  /**
   * The application's classes are rewritten in place, so it can be compiled only once.
   *
   * @throws CompileFailed with every error that was found
   */
  public static byte[] compile(Application application) {
    return compileAndExplain(application).jar();
  }

  public static Result compileAndExplain(Application application) {
    return CompileFailed.guarding(() -> new Compiler(application).runStages());
  }

  private Result runStages() {
    check();
    lower();
    Orders orders = SortOrders.of(application);
    FieldInitialisers.extract(application);
    HideStandIns.run(application);
    Meters.insert(application);

    // These must see only the application's own code, with its own types.
    boolean holdsBuilders = Builders.areHeld(application);
    OfferArguments.run(application);
    Set<String> freeRecords = FreeRecords.of(application, CompareIdentities.run(application));
    ArrayBarriers.insert(application);
    DepthMeter depth = new DepthMeter(application);

    SplitProgram program = split();
    Explanation explanation = new Explanation(application, program);
    depth.insert(writeSteps(program));

    // These come after splitting, so that they reach the later steps as well.
    QuietExceptions.note(application);
    GivenCauses.note(application);
    replaceTheJdk(holdsBuilders);
    trackState(freeRecords);

    Map<String, byte[]> resources = new HashMap<>(explanation.resources());
    resources.put(Orders.RESOURCE, orders.toBytes());
    return new Result(emit(program, resources), explanation);
  }

  private void check() {
    Diagnostics diagnostics = new Diagnostics();
    Checks.run(application, diagnostics);
    diagnostics.throwIfAny();
  }

  private void lower() {
    MarkConstants.run(application);
    LowerLambdas.run(application);
    LowerFieldAccess.run(application);
    DeclareInherited.run(application);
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

  private void trackState(Set<String> freeRecords) {
    Set<ClassNode> countingLists = ModificationCounts.declare(application);
    StateClasses classes = new StateClasses(application, freeRecords);
    FieldBarriers.insert(classes);
    Codecs.define(classes);
    ModificationCounts.copyWritesToTheJdk(countingLists);
  }

  private byte[] emit(SplitProgram program, Map<String, byte[]> resources) {
    ProgramIndex index = StepsClass.add(application, frames, program.usesFibers());
    resources.put(ProgramIndex.RESOURCE, index.toBytes());
    CheapExceptions.run(application);
    SteadyExceptions.run(application);
    RecordComponents.run(application);
    HoistContext.run(application);
    InitialiserTrial.prepare(application);
    byte[] jar = JarWriter.write(application, resources);
    Linkage.check(jar);
    InitialiserTrial.run(application, jar);
    return jar;
  }
}
