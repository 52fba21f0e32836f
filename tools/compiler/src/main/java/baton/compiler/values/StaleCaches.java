package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.Substitutes;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.values.CacheClearing.Site;
import baton.compiler.values.FieldChanges.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Finds the caches that may go stale: something that the cache is computed from may be changed
 * without clearing it. Such a field remembers when it was first used, so computing it again is not
 * as good as storing it. The rule is the same for the user's classes and for a library's.
 */
final class StaleCaches {
  /** The calls in which the JDK may call each of these methods of the objects that it is given. */
  private static final Map<String, Pattern> CALLBACKS =
      Map.of(
          "toString",
          Pattern.compile("toString|deepToString|valueOf|format\\w*|append|makeConcat\\w*"),
          "hashCode|equals|compareTo|compare",
          Pattern.compile("(?i).*(hash|equals|contains|indexOf|sort|distinct|max|min|set|map).*"));

  private static final Pattern CLASS_NAME = Pattern.compile("L([^;<]+)[;<]|[<;+-]T");

  private record Call(Method caller, AbstractInsnNode at) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final Catches catches;
  final CacheGaps gaps = new CacheGaps();
  private FieldChanges changes;
  private InputChanges inputChanges;
  private Map<Method, List<Call>> callers;

  StaleCaches(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
    catches = new Catches(application);
  }

  boolean mayGoStale(Method filler, FieldNode node) {
    if (changes == null) {
      changes = new FieldChanges(application);
      inputChanges = new InputChanges(hierarchy, changes);
    }
    Field cache = new Field(filler.owner(), node);
    CacheGaps itsGaps = new CacheGaps();
    CacheClearing clearing =
        new CacheClearing(hierarchy, catches, inputChanges, itsGaps, filler, cache);
    boolean isEverCleared = changes.to(cache).stream().anyMatch(c -> !c.method().equals(filler));
    boolean isOwn = !application.isDependency(filler.owner());
    for (Map.Entry<Field, Boolean> input : inputsOf(filler).entrySet()) {
      for (Change change : changes.to(input.getKey())) {
        if ((change.isAssignment() || input.getValue())
            && !(change.isOnNewObject() && (isEverCleared || !isOwn))
            && !clearing.clearsAround(clearing.siteOf(change))
            && (!isEverCleared
                || (change.field().owner() == filler.owner() && !change.method().is(ACC_PRIVATE))
                || !isClearedByCallers(clearing.siteOf(change), clearing, new HashSet<>()))) {
          return true;
        }
      }
    }
    gaps.addAll(itsGaps);
    return false;
  }

  /**
   * The fields that the cache may be computed from, and for each whether its contents count. Those
   * of entities are left out, since a computation that uses one on a frozen object aborts.
   */
  private Map<Field, Boolean> inputsOf(Method filler) {
    boolean isLibrarys = application.isDependency(filler.owner());
    // A library's cached collection holds its elements, and does not depend on what they hold. If
    // it is made from another of the library's collections, it is taken for a view of that.
    Type result = Type.getReturnType(filler.node().desc);
    boolean mayBeView =
        isLibrarys
            && (isCollection(result) || result.equals(Type.getObjectType(filler.owner().name)));
    Map<Field, Boolean> inputs = new HashMap<>();
    Set<Method> computation = new LinkedHashSet<>(List.of(filler));
    for (int known = 0; known < computation.size(); ) {
      known = computation.size();
      addCallees(computation, isLibrarys);
      for (Method method : computation) {
        fieldsReadBy(method)
            .filter(field -> !isCache(field) && !hierarchy.isEntity(field.owner().name))
            .filter(field -> !application.isDependency(field.owner()) || holds(filler, field))
            .filter(
                field -> !(mayBeView && (field.is(ACC_SYNTHETIC) || isLibraryCollection(field))))
            .forEach(
                field -> inputs.merge(field, readsContents(method, field), Boolean::logicalOr));
      }
      inputs.forEach(
          (field, readsContents) -> {
            if (readsContents) {
              computation.addAll(changes.lambdasIn(field));
            }
          });
      if (!mayBeView) {
        computation.addAll(callbacks(computation, inputs.keySet(), filler.owner()));
      }
    }
    return inputs;
  }

  /** The user's computation goes on in the user's code, and a library's in libraries. */
  private void addCallees(Set<Method> computation, boolean isLibrarys) {
    List<Method> pending = new ArrayList<>(computation);
    while (!pending.isEmpty()) {
      Method method = pending.removeLast();
      boolean staysInLibraries = isLibrarys && application.isDependency(method.owner());
      for (AbstractInsnNode instruction : method.node().instructions) {
        if (CallTarget.of(instruction) instanceof CallTarget call) {
          call.targets(hierarchy).stream()
              .filter(callee -> application.isDependency(callee.owner()) == staysInLibraries)
              .filter(computation::add)
              .forEach(pending::add);
        }
      }
    }
  }

  /** The user's methods that the JDK or a library may call on the inputs, to print or compare. */
  private List<Method> callbacks(Set<Method> computation, Set<Field> inputs, ClassNode owner) {
    Set<String> called = new HashSet<>();
    for (Method method : computation) {
      for (AbstractInsnNode instruction : method.node().instructions) {
        if (instruction instanceof InvokeDynamicInsnNode dynamic) {
          called.add(dynamic.name);
        } else if (instruction instanceof MethodInsnNode call && takesObjects(call)) {
          called.add(call.name.equals("<init>") ? call.owner : call.name);
        }
      }
    }
    Set<ClassNode> held = new HashSet<>();
    for (Field input : inputs) {
      CLASS_NAME
          .matcher(input.node().desc + Objects.requireNonNullElse(input.node().signature, ""))
          .results()
          .map(match -> Objects.requireNonNullElse(match.group(1), Hierarchy.OBJECT))
          .flatMap(name -> hierarchy.subtypes(name).stream())
          .forEach(type -> held.addAll(hierarchy.superclasses(type.name)));
    }
    return held.stream()
        .filter(type -> application.contains(type.name) && !application.isDependency(type))
        .filter(type -> type != owner && !hierarchy.isEntity(type.name))
        .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
        .filter(method -> isCalledBack(method.node().name, called))
        .toList();
  }

  private static boolean takesObjects(MethodInsnNode call) {
    return !call.owner.matches("java/(lang/(Integer|Long|Double|Math)|math/.*|time/.*)")
        && !call.name.matches("(flatM|m)ap(To\\w+)?|(key|entry)Set");
  }

  private static boolean isCalledBack(String name, Set<String> called) {
    return CALLBACKS.entrySet().stream()
        .filter(callback -> name.matches(callback.getKey()))
        .anyMatch(callback -> called.stream().anyMatch(callback.getValue().asMatchPredicate()));
  }

  /** A record's generated methods read all its fields. */
  private Stream<Field> fieldsReadBy(Method method) {
    if (isGenerated(method)) {
      return method.owner().fields.stream()
          .filter(field -> (field.access & ACC_STATIC) == 0)
          .map(field -> new Field(method.owner(), field));
    }
    return Stream.of(method.node().instructions.toArray())
        .filter(instruction -> instruction.getOpcode() == GETFIELD)
        .map(read -> hierarchy.resolve((FieldInsnNode) read))
        .filter(field -> field != null && application.contains(field.owner().name));
  }

  private boolean readsContents(Method method, Field field) {
    return isGenerated(method) || changes.readsContents(method, field);
  }

  private static boolean isGenerated(Method method) {
    return Stream.of(method.node().instructions.toArray())
        .anyMatch(
            instruction ->
                instruction instanceof InvokeDynamicInsnNode call
                    && call.bsm.getOwner().equals("java/lang/runtime/ObjectMethods"));
  }

  /** Another cache is as good as its own inputs, which the computation reads too. */
  private boolean isCache(Field field) {
    return field.is(ACC_SYNTHETIC) && changes.isLazy(field);
  }

  /**
   * Whether a library's field may be one of the cache's own object, or of the object that encloses
   * that. What other objects of a library hold counts as the contents of such a field.
   */
  private boolean holds(Method filler, Field field) {
    String owner = field.owner().name;
    return Stream.of(filler.owner().name, filler.owner().nestHostClass)
        .filter(Objects::nonNull)
        .anyMatch(name -> hierarchy.isSubtype(name, owner) || hierarchy.isSubtype(owner, name));
  }

  private boolean isCollection(Type type) {
    return type.getSort() == Type.OBJECT && changes.isCollection(type.getInternalName());
  }

  private boolean isLibraryCollection(Field field) {
    Type type = Type.getType(field.node().desc);
    return isCollection(type)
        && application.contains(type.getInternalName())
        && !type.getInternalName().startsWith(Substitutes.PACKAGE);
  }

  /** Where the class does clear its cache, it may be the callers of the changing method that do. */
  private boolean isClearedByCallers(Site site, CacheClearing clearing, Set<List<?>> seen) {
    Method method = site.method();
    if (!seen.add(List.of(site.at(), site.object()))) {
      return true;
    }
    return !method.isWorkflow()
        && !hierarchy.isCallback(method)
        && callersOf(method).stream()
            .map(call -> clearing.siteIn(call.caller, call.at, site))
            .allMatch(
                each -> clearing.clearsAround(each) || isClearedByCallers(each, clearing, seen));
  }

  private List<Call> callersOf(Method callee) {
    if (callers == null) {
      callers = new HashMap<>();
      for (Method method : application.methods()) {
        for (AbstractInsnNode at : method.node().instructions) {
          if (CallTarget.of(at) instanceof CallTarget call) {
            for (Method target : call.targets(hierarchy)) {
              callers.computeIfAbsent(target, _ -> new ArrayList<>()).add(new Call(method, at));
            }
          }
        }
      }
    }
    return callers.getOrDefault(callee, List.of());
  }
}
