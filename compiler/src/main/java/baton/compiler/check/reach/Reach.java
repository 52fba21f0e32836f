package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Which methods may run during a request, which in a static initialiser, and what leads there. */
public final class Reach {
  private record Visit(Method method, boolean initialising) {}

  /** How a method was first reached. The site is null for a root. */
  private record Step(Site site, boolean initialising) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<Visit, Step> reached = new HashMap<>();
  private final Deque<Visit> open = new ArrayDeque<>();
  private final Set<String> usedClasses = new HashSet<>();

  public Reach(Application application) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    List<Method> workflows = application.workflows();
    for (Method workflow : workflows) {
      root(workflow);
      TypeUse.parametersOf(workflow).forEach(type -> arrivesAsJson(type, new HashSet<>()));
    }
    drain();
    // Second, so that chains begin at a workflow wherever one leads there.
    for (Method method : application.methods()) {
      boolean isTool = method.isStatic() && method.node().name.equals("main");
      boolean isCallable =
          !isTool && !method.is(ACC_SYNTHETIC | ACC_PRIVATE) && !method.isStaticInitialiser();
      boolean ofEntity = hierarchy.isEntity(method.owner().name) && !method.isStatic();
      if (isCallable && (workflows.isEmpty() || ofEntity)) {
        root(method);
      } else if ((method.owner().access & ACC_ENUM) != 0) {
        use(method.owner().name);
      }
    }
    drain();
  }

  public boolean contains(Method method) {
    return duringRequests(method) || duringInitialisation(method);
  }

  public boolean duringRequests(Method method) {
    return reached.containsKey(new Visit(method, false));
  }

  public boolean duringInitialisation(Method method) {
    return reached.containsKey(new Visit(method, true));
  }

  /** The shortest chain of calls that leads to a method, nearest first. */
  List<Site> callersOf(Method method, boolean fromInitialiser) {
    List<Site> chain = new ArrayList<>();
    Step step = reached.get(new Visit(method, fromInitialiser || !duringRequests(method)));
    while (step != null && step.site() != null) {
      chain.add(step.site());
      step = reached.get(new Visit(step.site().method(), step.initialising()));
    }
    return chain;
  }

  private void root(Method method) {
    visit(method, method.isStaticInitialiser(), new Step(null, false));
  }

  private void visit(Method method, boolean initialising, Step from) {
    Visit visit = new Visit(method, initialising);
    if (reached.putIfAbsent(visit, from) == null) {
      open.add(visit);
    }
  }

  private void drain() {
    while (!open.isEmpty()) {
      Visit visit = open.remove();
      use(visit.method().owner().name);
      for (AbstractInsnNode instruction : visit.method().node().instructions) {
        follow(new Site(visit.method(), instruction), visit.initialising());
      }
    }
  }

  private void follow(Site site, boolean initialising) {
    AbstractInsnNode instruction = site.instruction();
    Call call = Call.of(instruction);
    if (call != null) {
      use(call.owner());
      boolean now = initialising && !isKeptLambda(instruction);
      call.targets(hierarchy).forEach(target -> visit(target, now, new Step(site, initialising)));
    } else if (instruction instanceof FieldInsnNode field) {
      use(field.owner);
    } else if (instruction instanceof LdcInsnNode constant && constant.cst instanceof Type type) {
      use(type.getInternalName());
    }
  }

  /** A lambda that an initialiser stores is run by requests. */
  public static boolean isKeptLambda(AbstractInsnNode instruction) {
    if (!(instruction instanceof InvokeDynamicInsnNode)) {
      return false;
    }
    AbstractInsnNode next = instruction.getNext();
    while (next != null && (next.getOpcode() < 0 || next instanceof InvokeDynamicInsnNode)) {
      next = next.getNext();
    }
    return !(next instanceof MethodInsnNode && Call.of(next).runsLambdasAtOnce());
  }

  /** A class that is used gets initialised, and the JDK or Baton may call what it overrides. */
  private void use(String name) {
    ClassNode type = application.find(name);
    if (type == null || !usedClasses.add(name)) {
      return;
    }
    hierarchy.supertypes(name).forEach(this::use);
    type.methods.stream()
        .map(node -> new Method(type, node))
        .filter(
            method ->
                method.isStaticInitialiser() || isAccessor(method) || hierarchy.isCallback(method))
        .forEach(this::root);
  }

  private static boolean isAccessor(Method method) {
    return !method.is(ACC_STATIC | ACC_PRIVATE)
        && method.owner().recordComponents != null
        && method.owner().recordComponents.stream()
            .anyMatch(component -> component.name.equals(method.node().name));
  }

  private void arrivesAsJson(TypeUse use, Set<String> seen) {
    use.arguments().forEach(argument -> arrivesAsJson(argument, seen));
    ClassNode type = application.find(use.name());
    if (type == null || !seen.add(type.name)) {
      return;
    }
    use(type.name);
    if (!hierarchy.isEntity(type.name) && (type.access & ACC_ENUM) == 0) {
      type.methods.stream()
          .map(node -> new Method(type, node))
          .filter(Method::isConstructor)
          .forEach(this::root);
      TypeUse.instanceFields(application, type.name)
          .forEach(field -> arrivesAsJson(TypeUse.of(field), seen));
    }
  }
}
