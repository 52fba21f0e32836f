package baton.compiler.check.statics;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.check.reach.CodeLocation;
import baton.compiler.check.reach.Reachability;
import baton.compiler.check.reach.ViolationReporter;
import baton.compiler.code.Names;
import baton.compiler.diagnostics.Rule;
import java.util.*;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.tree.*;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Refuses static initialisers that need each other's fields. In plain Java, what they see depends
 * on which class the first request happens to use, and a worker initialises them all beforehand.
 */
public final class InitialiserCycles {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Reachability reach;
  private final ViolationReporter findings;
  private final Initialisers initialisers;
  private final Map<ClassNode, Set<ClassNode>> started = new HashMap<>();

  public InitialiserCycles(
      Application application,
      Initialisers initialisers,
      Reachability reach,
      ViolationReporter findings) {
    this.reach = reach;
    this.initialisers = initialisers;
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.findings = findings;
  }

  public void run() {
    Set<CodeLocation> reported = new HashSet<>();
    for (ClassNode type : application.classes()) {
      // DependencyCycles judges a library's, by running them.
      for (CodeLocation site :
          application.isDependency(type) ? List.<CodeLocation>of() : initialisers.sitesOf(type)) {
        if (reach.isChecked(site.method())
            && site.instruction().getOpcode() == GETSTATIC
            && fieldOf(site.instruction()) instanceof Field field
            && field.owner() != type
            && mayStart(field.owner(), type)
            && !isSetBeforeStarting(field, type)
            && reported.add(site)) {
          String what =
              "%s is read while %s is initialised, and the two classes initialise each other";
          findings.code(
              Rule.INITIALISER_ORDER, site, what.formatted(field, Names.simple(type.name)));
        }
      }
    }
  }

  /**
   * Whether the field has its final value before its class can cause the reader's class to be
   * initialised.
   */
  private boolean isSetBeforeStarting(Field field, ClassNode reader) {
    Method initialiser = Initialisers.of(field.owner());
    if (initialiser == null
        || (field.node().access & ACC_FINAL) == 0
        || parentsOf(field.owner()).stream().anyMatch(each -> isOrMayStart(each, reader))) {
      return initialiser == null;
    }
    // An object that is not a constant may still be filled in after the assignment, so the whole
    // initialiser must come first.
    boolean hasStarted = false;
    for (AbstractInsnNode instruction : initialiser.node().instructions) {
      if (hasStarted && field.equals(fieldOf(instruction))) {
        return false;
      }
      hasStarted |=
          initialisers.reachedFrom(List.of(new CodeLocation(initialiser, instruction))).stream()
              .map(this::classUsedBy)
              .anyMatch(
                  used -> used != null && used != field.owner() && isOrMayStart(used, reader));
    }
    return true;
  }

  private boolean isOrMayStart(ClassNode first, ClassNode other) {
    return first == other || mayStart(first, other);
  }

  /** Whether initialising the first class may lead to initialising the other. */
  private boolean mayStart(ClassNode first, ClassNode other) {
    if (!started.containsKey(first)) {
      Set<ClassNode> found = new HashSet<>();
      for (Deque<ClassNode> open = new ArrayDeque<>(List.of(first)); !open.isEmpty(); ) {
        ClassNode next = open.pop();
        List<ClassNode> used = new ArrayList<>(parentsOf(next));
        initialisers.sitesOf(next).stream()
            .map(this::classUsedBy)
            .filter(Objects::nonNull)
            .forEach(used::add);
        used.stream().filter(found::add).forEach(open::add);
      }
      started.put(first, found);
    }
    return started.get(first).contains(other);
  }

  /** The JVM first initialises superclasses, and the interfaces that have code for instances. */
  private List<ClassNode> parentsOf(ClassNode type) {
    return hierarchy.supertypes(type.name).stream()
        .map(application::find)
        .filter(each -> each != null && each != type && !hierarchy.isInterface(type.name))
        .filter(
            each ->
                !hierarchy.isInterface(each.name)
                    || each.methods.stream()
                        .anyMatch(method -> (method.access & (ACC_ABSTRACT | ACC_STATIC)) == 0))
        .toList();
  }

  /** The application's class that the instruction initialises, or null. */
  private ClassNode classUsedBy(CodeLocation site) {
    AbstractInsnNode instruction = site.instruction();
    if (instruction.getOpcode() == NEW) {
      return application.find(((TypeInsnNode) instruction).desc);
    } else if (fieldOf(instruction) instanceof Field field) {
      return field.owner();
    }
    CallTarget call = Reachability.isKeptLambda(instruction) ? null : CallTarget.of(instruction);
    boolean initialises =
        call != null && (call.opcode() == INVOKESTATIC || call.name().equals("<init>"));
    Method target = initialises ? call.resolve(hierarchy) : null;
    return target == null ? null : application.find(target.owner().name);
  }

  /** The application's static field that the instruction reads or writes, or null. */
  private Field fieldOf(AbstractInsnNode instruction) {
    return instruction instanceof FieldInsnNode access
            && access.getOpcode() <= PUTSTATIC
            && hierarchy.resolve(access) instanceof Field field
            && application.contains(field.owner().name)
        ? field
        : null;
  }
}
