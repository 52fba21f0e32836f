package baton.compiler;

import baton.compiler.application.Application;
import baton.compiler.application.ApplicationReader;
import baton.compiler.check.Checks;
import baton.compiler.diagnostics.CompileFailed;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.emit.CheapExceptions;
import baton.compiler.emit.DepthMeter;
import baton.compiler.emit.FrameClasses;
import baton.compiler.emit.HoistContext;
import baton.compiler.emit.JarWriter;
import baton.compiler.emit.RecordComponents;
import baton.compiler.emit.SteadyExceptions;
import baton.compiler.emit.StepWriter;
import baton.compiler.emit.StepsClass;
import baton.compiler.entities.BindApi;
import baton.compiler.entities.FuseLookups;
import baton.compiler.entities.Gates;
import baton.compiler.entities.MarkConstants;
import baton.compiler.explain.Explanation;
import baton.compiler.lower.InheritDefaults;
import baton.compiler.lower.LowerFieldAccess;
import baton.compiler.lower.LowerLambdas;
import baton.compiler.meter.Meters;
import baton.compiler.orders.SortOrders;
import baton.compiler.split.SplitMethod;
import baton.compiler.split.SplitProgram;
import baton.compiler.split.Splitter;
import baton.compiler.values.ValuePasses;
import baton.steps.jar.Linkage;
import baton.steps.jar.ProgramIndex;
import baton.steps.upgrade.Orders;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.tree.MethodNode;

/** The stages, in order. The same application always gives the same jar. */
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
    return new Compiler(application).runStages();
  }

  private Result runStages() {
    Diagnostics diagnostics = new Diagnostics();
    Checks.run(application, diagnostics);
    diagnostics.throwIfAny();

    run(new MarkConstants(), new LowerLambdas(), new LowerFieldAccess(), new InheritDefaults());
    Orders orders = SortOrders.of(application);
    Meters.insert(application);
    ValuePasses values = new ValuePasses(application);
    values.runBeforeSplitting();

    DepthMeter depth = new DepthMeter(application);
    run(new BindApi(), new FuseLookups());
    Set<MethodNode> gates = Gates.insert(application, frames);
    SplitProgram split = Splitter.split(application, gates);
    List<SplitMethod> methods = split.methods();
    Explanation explanation = new Explanation(application, split);

    depth.insert(
        methods.stream().flatMap(method -> StepWriter.write(method, frames).stream()).toList());
    frames.addToApplication();
    values.runAfterSplitting();
    ProgramIndex index = StepsClass.add(application, frames, split.usesFibers());
    run(new CheapExceptions(), new SteadyExceptions(), new RecordComponents());
    run(new HoistContext());

    Map<String, byte[]> resources = new HashMap<>(explanation.resources());
    resources.put(ProgramIndex.RESOURCE, index.toBytes());
    resources.put(Orders.RESOURCE, orders.toBytes());
    byte[] jar = JarWriter.write(application, resources);
    Linkage.check(jar);
    return new Result(jar, explanation);
  }

  private void run(Pass... passes) {
    for (Pass pass : passes) {
      pass.run(application);
    }
  }
}
