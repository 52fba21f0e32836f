package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.SALOAD;

import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import baton.compiler.values.FieldChanges.Change;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the caches that may go stale: something that the cache is computed from is changed by code
 * that does not clear it. Such a field remembers when it was first used, so computing it again is
 * not as good as storing it.
 *
 * <p>It sees the changes that {@link FieldChanges} finds. A dependency's caches are mostly views,
 * which are hard to recognise, so there it believes only what one class plainly shows.
 */
final class StaleCaches {
  /** The JDK's methods whose result follows its collection, and so cannot go stale. */
  private static final Pattern MAKES_A_VIEW =
      Pattern.compile(
          "(unmodifiable|synchronized|descending|sequenced|navigable|head|tail)\\w+"
              + "|keySet|values|entrySet|reversed|subMap|subSet|asList|requireNonNull|check\\w*Null\\w*");

  private final Application application;
  private final Hierarchy hierarchy;
  private FieldChanges changes;
  private final Map<Method, List<Method>> reachedByStart = new HashMap<>();

  StaleCaches(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  boolean mayGoStale(Method filler, FieldNode cache) {
    if (application.isDependency(filler.owner())) {
      return hasSetterThatKeeps(filler, cache);
    }
    List<Method> computation = reachedFrom(filler);
    boolean isView =
        computation.stream()
            .flatMap(method -> Arrays.stream(method.node().instructions.toArray()))
            .noneMatch(this::mayReadContents);
    boolean isEverCleared = changesTo(cache).stream().anyMatch(c -> !c.method().equals(filler));
    return computation.stream()
        .flatMap(method -> fields(method, GETFIELD).stream())
        .filter(input -> !input.is(ACC_SYNTHETIC))
        .flatMap(input -> changesTo(input.node()).stream())
        .filter(change -> change.isAssignment() || !isView)
        .filter(change -> !clears(change.method(), cache))
        .anyMatch(change -> !isEverCleared || mayNotBeClearedByCaller(change, filler, cache));
  }

  /** Where the class does clear its cache, it may be a caller of the changing method that does. */
  private boolean mayNotBeClearedByCaller(Change change, Method filler, FieldNode cache) {
    if (change.field().owner() == filler.owner() && !change.method().is(ACC_PRIVATE)) {
      return true;
    }
    return !change.isOnNewObject()
        && application.methods().stream()
            .filter(this::startsATransaction)
            .anyMatch(
                start -> reachedFrom(start).contains(change.method()) && !clears(start, cache));
  }

  private boolean startsATransaction(Method method) {
    return method.isWorkflow()
        || (hierarchy.isEntity(method.owner().name) && method.node().name.matches("wake|onAnswer"));
  }

  /** Whether a public method assigns a field that the filler reads, and surely keeps the cache. */
  private boolean hasSetterThatKeeps(Method filler, FieldNode cache) {
    ClassNode type = filler.owner();
    List<FieldNode> inputs =
        type.fields.stream()
            .filter(field -> field != cache)
            .filter(field -> !CacheFields.accesses(filler.node(), GETFIELD, type, field).isEmpty())
            .toList();
    return type.methods.stream()
        .filter(method -> (method.access & ACC_PUBLIC) != 0 && !method.name.equals("<init>"))
        .filter(method -> CacheFields.accesses(method, PUTFIELD, type, cache).isEmpty())
        .filter(
            method ->
                Instructions.of(method, MethodInsnNode.class).stream()
                    .noneMatch(call -> application.contains(call.owner)))
        .anyMatch(
            method ->
                inputs.stream()
                    .anyMatch(
                        input -> !CacheFields.accesses(method, PUTFIELD, type, input).isEmpty()));
  }

  private boolean clears(Method method, FieldNode cache) {
    return reachedFrom(method).stream()
        .filter(each -> fields(each, GETFIELD).stream().noneMatch(read -> read.node() == cache))
        .anyMatch(each -> fields(each, PUTFIELD).stream().anyMatch(set -> set.node() == cache));
  }

  private boolean mayReadContents(AbstractInsnNode instruction) {
    if (instruction instanceof MethodInsnNode call) {
      return !isOwn(call.owner)
          && !(call.name + call.desc).equals("<init>()V")
          && !MAKES_A_VIEW.matcher(call.name).matches();
    }
    return instruction.getOpcode() >= IALOAD && instruction.getOpcode() <= SALOAD;
  }

  /** The method, and those of the user's methods and lambdas that it may run. */
  private List<Method> reachedFrom(Method start) {
    return reachedByStart.computeIfAbsent(start, this::search);
  }

  private List<Method> search(Method start) {
    List<Method> reached = new ArrayList<>(List.of(start));
    Set<Method> seen = new HashSet<>(reached);
    for (int i = 0; i < reached.size(); i++) {
      for (AbstractInsnNode instruction : reached.get(i).node().instructions) {
        if (CallTarget.of(instruction) instanceof CallTarget call && isOwn(call.owner())) {
          call.targets(hierarchy).stream().filter(seen::add).forEach(reached::add);
        }
      }
    }
    return reached;
  }

  private boolean isOwn(String name) {
    return application.contains(name) && !application.isDependency(application.find(name));
  }

  private List<Field> fields(Method method, int opcode) {
    return Instructions.of(method.node(), FieldInsnNode.class).stream()
        .filter(access -> access.getOpcode() == opcode && isOwn(access.owner))
        .map(hierarchy::resolve)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Change> changesTo(FieldNode field) {
    if (changes == null) {
      changes = new FieldChanges(application);
    }
    return changes.to(field);
  }
}
