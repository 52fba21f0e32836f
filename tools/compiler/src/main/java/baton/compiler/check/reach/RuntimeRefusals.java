package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_NATIVE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.H_INVOKESTATIC;

import baton.abi.run.Refusals;
import baton.compiler.application.Application;
import baton.compiler.application.Locations;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.diagnostics.Diagnostic;
import baton.compiler.diagnostics.Diagnostics;
import baton.compiler.diagnostics.Location;
import baton.compiler.diagnostics.Rule;
import baton.compiler.diagnostics.Warning;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Turns the forbidden operations in a dependency into aborts at run time. In the user's own code
 * they are compile errors. But a library's author cannot be asked to change it, and the branch may
 * never be taken, so it becomes an abort at that place, and the user gets a warning.
 */
public final class RuntimeRefusals {
  /** If {@code allowsLoading}, the instruction stays, and aborts only during a request. */
  private record Refusal(Rule rule, String what, boolean allowsLoading) {}

  /** What is said of a class whose initialiser fails, between its name and the reason. */
  public static final String UNUSABLE = " cannot be initialised: ";

  public static final String DO_WITHOUT = "Do without this class, or use it in the client.";

  private final Map<CodeLocation, Refusal> pending = new LinkedHashMap<>();
  private final Set<AbstractInsnNode> guarded = new HashSet<>();
  private final Map<AbstractInsnNode, Refusal> inserted = new HashMap<>();

  void add(CodeLocation site, Rule rule, String what, boolean allowsLoading) {
    if (!(allowsLoading && guarded.contains(site.instruction()))) {
      pending.merge(
          site,
          new Refusal(rule, what, allowsLoading),
          (first, second) -> first.allowsLoading ? second : first);
    }
  }

  /** Changes the code, which no check may be reading at the time. */
  public void insert() {
    Set<Method> changed = new HashSet<>();
    pending.forEach(
        (site, refusal) -> {
          MethodNode method = site.method().node();
          String message = refusal.what + ", in " + site.method();
          if (site.instruction() instanceof InvokeDynamicInsnNode reference
              && isToTheJdk(reference)) {
            MethodNode target = redirect(reference, site.method().owner(), message);
            inserted.put(target.instructions.getFirst(), refusal);
          } else if (site.instruction() != null) {
            Code code =
                refusal.allowsLoading
                    ? new Code().constant(message).call(Refusals.class, "requireLoading")
                    : abort(message);
            inserted.put(code.instructions().getFirst(), refusal);
            guarded.add(site.instruction());
            method.instructions.insertBefore(site.instruction(), code.instructions());
            method.maxStack += changed.add(site.method()) ? 1 : 0;
          }
        });
    pending.forEach(
        (site, refusal) -> {
          if (site.instruction() == null) {
            replaceBody(site.method().node(), refusal.what);
            inserted.put(site.method().node().instructions.getFirst(), refusal);
          }
        });
    for (Method method : changed) {
      DeadCode.remove(method.node());
      DeadCode.dropUnconstructed(method);
    }
    pending.clear();
  }

  private static boolean isToTheJdk(InvokeDynamicInsnNode reference) {
    return CallTarget.of(reference) instanceof CallTarget call
        && call.owner().startsWith("java/")
        && Type.getReturnType(reference.desc).getInternalName().startsWith("java/");
  }

  /** A method reference may be made and never called, so it is the call that aborts. */
  private static MethodNode redirect(
      InvokeDynamicInsnNode reference, ClassNode host, String message) {
    Type called = (Type) reference.bsmArgs[2];
    Type[] parameters =
        Stream.of(Type.getArgumentTypes(reference.desc), called.getArgumentTypes())
            .flatMap(Arrays::stream)
            .toArray(Type[]::new);
    String descriptor = Type.getMethodDescriptor(called.getReturnType(), parameters);
    MethodNode target =
        new MethodNode(
            ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
            "lambda$refused$" + host.methods.size(),
            descriptor,
            null,
            null);
    replaceBody(target, message);
    host.methods.add(target);
    reference.bsmArgs[1] =
        new Handle(
            H_INVOKESTATIC, host.name, target.name, descriptor, (host.access & ACC_INTERFACE) != 0);
    return target;
  }

  static void replaceBody(MethodNode method, String message) {
    method.access &= ~ACC_NATIVE;
    method.instructions = abort(message).instructions();
    method.tryCatchBlocks.clear();
    method.localVariables = null;
    method.visibleLocalVariableAnnotations = null;
    method.invisibleLocalVariableAnnotations = null;
    method.visitMaxs(1, Type.getArgumentsAndReturnSizes(method.desc) >> 2);
  }

  private static Code abort(String message) {
    return new Code().constant(message).call(Refusals.class, "unsupported").op(ATHROW);
  }

  /**
   * Reports an error for a call in the user's code that is certain to need a class which cannot be
   * initialised, as for a direct use of that class. Every other path to an abort gets a warning.
   */
  public void report(Application application, Reachability reach, Diagnostics diagnostics) {
    Locations locations = new Locations(application);
    CertainAborts certain = new CertainAborts(application, inserted.keySet());
    for (Method method : application.methods()) {
      if (!reach.isChecked(method) || !reach.duringRequests(method)) {
        continue;
      }
      for (MethodInsnNode call : Instructions.calls(method.node())) {
        if (!(certain.behind(call) instanceof CodeLocation abort)) {
          continue;
        }
        Refusal refusal = inserted.get(abort.instruction());
        Location line = locations.of(method, call);
        if (!refusal.what.contains(UNUSABLE)) {
          String what = "this reaches %s, where %s. Every request that gets here aborts.";
          diagnostics.add(
              new Warning(refusal.rule, line, what.formatted(abort.method(), refusal.what)));
        } else if (diagnostics.errors().isEmpty()) {
          diagnostics.add(
              new Diagnostic(
                      refusal.rule,
                      line,
                      CallTarget.of(call) + " cannot run, since " + refusal.what)
                  .withFix(DO_WITHOUT));
        }
      }
    }
    warnings(application, reach).forEach(diagnostics::add);
  }

  /** One for each of the user's lines that leads a request to an abort, about the nearest abort. */
  private List<Warning> warnings(Application application, Reachability reach) {
    record Found(int distance, Warning warning) {}
    Locations locations = new Locations(application);
    List<Found> found = new ArrayList<>();
    for (Method method : application.methods()) {
      for (AbstractInsnNode instruction : method.node().instructions) {
        if (inserted.get(instruction) instanceof Refusal refusal && reach.duringRequests(method)) {
          List<CodeLocation> chain = reach.callersOf(method, false);
          chain.stream()
              .filter(site -> reach.isChecked(site.method()))
              .findFirst()
              .ifPresent(
                  use -> {
                    String what =
                        "this may reach %s, where %s. A request that does so aborts."
                            .formatted(method, refusal.what);
                    found.add(
                        new Found(
                            chain.indexOf(use),
                            new Warning(
                                refusal.rule,
                                locations.of(use.method(), use.instruction()),
                                what)));
                  });
        }
      }
    }
    Map<String, Warning> byLine = new HashMap<>();
    found.stream()
        .sorted(Comparator.comparing(Found::distance))
        .forEach(each -> byLine.putIfAbsent(each.warning.location().toString(), each.warning));
    return List.copyOf(byLine.values());
  }
}
