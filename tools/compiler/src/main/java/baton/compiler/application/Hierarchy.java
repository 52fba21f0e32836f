package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.diagnostics.CompileFailed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Subtyping and member lookup over the application, the JDK and Baton's own classes, from class
 * files alone. Names are internal names; an array's is its descriptor.
 */
public final class Hierarchy {
  public static final String OBJECT = "java/lang/Object";
  public static final String ENTITY = "baton/Entity";

  private final Application application;
  private final Map<String, Set<String>> supertypes = new HashMap<>();
  private final Map<String, List<ClassNode>> subtypes = new HashMap<>();

  private final Map<String, Boolean> loadable = new HashMap<>();

  /** The subtypes of each type, in no order, among all classes but the {@link #unindexed}. */
  private final Map<String, List<ClassNode>> bySupertype = new HashMap<>();

  private final Deque<ClassNode> unindexed = new ArrayDeque<>();

  /** Null until it is needed. */
  private SequencedMap<ClassNode, Integer> entityNumbers;

  Hierarchy(Application application) {
    this.application = application;
  }

  /** Call this after changing a class's superclass or interfaces. */
  public void forgetAnswers() {
    supertypes.clear();
    subtypes.clear();
    loadable.clear();
    bySupertype.clear();
    unindexed.clear();
    unindexed.addAll(application.classes());
    entityNumbers = null;
  }

  void noteRead(ClassNode type) {
    unindexed.add(type);
  }

  /** No class of the application may extend the new one yet. */
  void noteGenerated(ClassNode type) {
    supertypes.remove(type.name);
    loadable.remove(type.name);
    supertypes(type.name).forEach(subtypes::remove);
    unindexed.add(type);
    entityNumbers = null;
  }

  /** The class of this name, or null. Those outside the application come without code. */
  public ClassNode find(String name) {
    ClassNode own = application.find(name);
    return own != null ? own : LibraryClasses.find(name);
  }

  /**
   * Whether the class and all its supertypes exist. A library may name others that it can do
   * without.
   */
  public boolean isLoadable(String name) {
    if (loadable.putIfAbsent(name, true) == null) {
      ClassNode type = find(name);
      loadable.put(
          name,
          type != null
              && (type.superName == null || isLoadable(type.superName))
              && type.interfaces.stream().allMatch(this::isLoadable));
    }
    return loadable.get(name);
  }

  public boolean isInterface(String name) {
    ClassNode type = find(name);
    return type != null && (type.access & ACC_INTERFACE) != 0;
  }

  /** Whether this is {@code baton.Entity} or a subclass. */
  public boolean isEntity(String name) {
    return isSubtype(name, ENTITY);
  }

  /** Whether a reference of this static type may point to an entity. */
  public boolean mayBeEntity(String name) {
    return isEntity(name) || concreteSubtypes(name).stream().anyMatch(t -> isEntity(t.name));
  }

  /** The concrete entity classes in name order, but with that of the indexes' nodes last. */
  public List<ClassNode> entityClasses() {
    return List.copyOf(entityNumbers().keySet());
  }

  /** The class's index among the {@link #entityClasses}, or -1. */
  public int entityNumber(ClassNode type) {
    return entityNumbers().getOrDefault(type, -1);
  }

  private SequencedMap<ClassNode, Integer> entityNumbers() {
    if (entityNumbers == null) {
      entityNumbers = new LinkedHashMap<>();
      concreteSubtypes(ENTITY).stream()
          .sorted(Comparator.comparing(type -> type.name.equals(Substitutes.INDEX_NODE)))
          .forEach(type -> entityNumbers.put(type, entityNumbers.size()));
    }
    return entityNumbers;
  }

  /** Every type is a subtype of itself. */
  public boolean isSubtype(String name, String supertype) {
    if (name.startsWith("[") && supertype.startsWith("[") && !name.equals(supertype)) {
      return holdsReferences(name)
          && holdsReferences(supertype)
          && isSubtype(componentOf(name), componentOf(supertype));
    }
    return supertypes(name).contains(supertype);
  }

  /** The type itself, then its superclasses from the nearest, then all its interfaces. */
  public Set<String> supertypes(String name) {
    Set<String> known = supertypes.get(name);
    if (known == null) {
      Set<String> found = new LinkedHashSet<>(List.of(name));
      List<ClassNode> chain = superclasses(name);
      chain.forEach(type -> found.add(type.name));
      found.add(OBJECT);
      chain.forEach(type -> type.interfaces.forEach(each -> found.addAll(supertypes(each))));
      if (name.startsWith("[")) {
        found.addAll(List.of("java/lang/Cloneable", "java/io/Serializable"));
      }
      known = Collections.unmodifiableSet(found);
      supertypes.put(name, known);
    }
    return known;
  }

  /** The class itself, then its superclasses from the nearest. */
  public List<ClassNode> superclasses(String name) {
    List<ClassNode> chain = new ArrayList<>();
    for (ClassNode type = find(name); type != null; ) {
      if (chain.contains(type)) {
        throw new CompileFailed(
            type.name + " is its own superclass, so its class files do not match.");
      }
      chain.add(type);
      type = type.superName == null ? null : find(type.superName);
    }
    return chain;
  }

  /** The nearest superclass that is not the application's, or Object if one is missing. */
  public String jdkBase(String name) {
    return superclasses(name).stream()
        .map(type -> type.name)
        .filter(each -> !application.contains(each))
        .findFirst()
        .orElse(OBJECT);
  }

  /** The application's classes and interfaces that are subtypes of this one, in name order. */
  public List<ClassNode> subtypes(String name) {
    return subtypes.computeIfAbsent(name, this::findSubtypes);
  }

  private List<ClassNode> findSubtypes(String name) {
    while (!unindexed.isEmpty()) {
      ClassNode type = unindexed.remove();
      for (String supertype : supertypes(type.name)) {
        bySupertype.computeIfAbsent(supertype, _ -> new ArrayList<>()).add(type);
      }
    }
    return bySupertype.getOrDefault(name, List.of()).stream()
        .sorted(Comparator.comparing(type -> type.name))
        .toList();
  }

  public List<ClassNode> concreteSubtypes(String name) {
    return subtypes(name).stream()
        .filter(type -> (type.access & (ACC_ABSTRACT | ACC_INTERFACE)) == 0)
        .toList();
  }

  /** The nearest common supertype as the verifier sees it, for {@code ClassWriter}. */
  public String commonSuperclass(String first, String second) {
    if (isSubtype(second, first)) {
      return first;
    }
    if (isSubtype(first, second)) {
      return second;
    }
    if (holdsReferences(first) && holdsReferences(second)) {
      String component = commonSuperclass(componentOf(first), componentOf(second));
      return "[" + Type.getObjectType(component).getDescriptor();
    }
    return superclasses(first).stream()
        .map(type -> type.name)
        .filter(name -> isSubtype(second, name))
        .findFirst()
        .orElse(OBJECT);
  }

  /** The field that the instruction refers to, or null. */
  public Field resolve(FieldInsnNode access) {
    for (String supertype : supertypes(access.owner)) {
      ClassNode type = find(supertype);
      for (FieldNode field : type == null ? List.<FieldNode>of() : type.fields) {
        if (field.name.equals(access.name) && field.desc.equals(access.desc)) {
          return new Field(type, field);
        }
      }
    }
    return null;
  }

  /** The declaration that the call refers to, or null. */
  public Method resolve(MethodInsnNode call) {
    return resolveMethod(call.owner, call.name, call.desc);
  }

  /** The declaration that a call naming this owner refers to, or null. */
  public Method resolveMethod(String owner, String name, String descriptor) {
    for (ClassNode type : superclasses(owner.startsWith("[") ? OBJECT : owner)) {
      Method method = declared(type, name, descriptor);
      if (method != null) {
        return method;
      }
    }
    return mostSpecificInInterfaces(owner, name, descriptor);
  }

  /** The method that runs when {@code resolved} is called on exactly this class, or null. */
  public Method select(String receiver, Method resolved) {
    if (resolved.is(ACC_PRIVATE | ACC_STATIC)) {
      return resolved;
    }
    Method selected = resolved.owner().name.equals(OBJECT) ? resolved : null;
    boolean below = selected != null || isInterface(resolved.owner().name);
    for (ClassNode type : superclasses(receiver).reversed()) {
      below |= type == resolved.owner();
      Method method = declared(type, resolved.node().name, resolved.node().desc);
      if (below && method != null && overrides(method, selected == null ? resolved : selected)) {
        selected = method;
      }
    }
    return selected != null
        ? selected
        : mostSpecificInInterfaces(receiver, resolved.node().name, resolved.node().desc);
  }

  /**
   * The application's methods that a call may run directly. Until lambdas are lowered to classes,
   * their bodies are not among them.
   */
  public List<Method> targets(int opcode, String owner, String name, String descriptor) {
    Method resolved = resolveMethod(owner, name, descriptor);
    if (resolved == null) {
      return List.of();
    }
    Set<Method> targets = new LinkedHashSet<>(List.of(resolved));
    if ((opcode == Opcodes.INVOKEVIRTUAL || opcode == Opcodes.INVOKEINTERFACE)
        && !resolved.is(ACC_PRIVATE | Opcodes.ACC_FINAL)) {
      subtypes(owner).forEach(type -> targets.add(select(type.name, resolved)));
    }
    return targets.stream()
        .filter(m -> m != null && !m.is(ACC_ABSTRACT) && application.contains(m.owner().name))
        .toList();
  }

  public List<Method> targets(MethodInsnNode call) {
    return targets(call.getOpcode(), call.owner, call.name, call.desc);
  }

  /** Whether the JDK may call this method, because it overrides one of the JDK's. */
  public boolean isCallback(Method method) {
    if (method.is(ACC_STATIC | ACC_PRIVATE) || method.isConstructor()) {
      return false;
    }
    // A subclass may use an inherited method to implement an interface that only it declares.
    return subtypes(method.owner().name).stream()
        .flatMap(subtype -> supertypes(subtype.name).stream())
        .filter(
            name -> !OptIns.INTERFACES.contains(name)) // Only compiled code calls their methods.
        .map(name -> application.contains(name) ? null : find(name))
        .filter(Objects::nonNull)
        .map(library -> declared(library, method.node().name, method.node().desc))
        .anyMatch(inherited -> inherited != null && !inherited.is(ACC_STATIC | ACC_PRIVATE));
  }

  private Method mostSpecificInInterfaces(String owner, String name, String descriptor) {
    List<Method> candidates = new ArrayList<>();
    for (String supertype : supertypes(owner)) {
      Method method = isInterface(supertype) ? declared(find(supertype), name, descriptor) : null;
      if (method != null && !method.is(ACC_PRIVATE | ACC_STATIC)) {
        candidates.add(method);
      }
    }
    List<Method> specific =
        candidates.stream()
            .filter(m -> candidates.stream().noneMatch(other -> isBelow(other, m)))
            .toList();
    return specific.stream()
        .filter(method -> !method.is(ACC_ABSTRACT))
        .findFirst()
        .orElse(specific.isEmpty() ? null : specific.getFirst());
  }

  private boolean isBelow(Method lower, Method upper) {
    return !lower.equals(upper) && isSubtype(lower.owner().name, upper.owner().name);
  }

  private static boolean overrides(Method method, Method inherited) {
    return !method.is(ACC_PRIVATE | ACC_STATIC)
        && (inherited.is(ACC_PUBLIC | ACC_PROTECTED)
            || packageOf(method.owner()).equals(packageOf(inherited.owner())));
  }

  private static String packageOf(ClassNode type) {
    return type.name.substring(0, type.name.lastIndexOf('/') + 1);
  }

  private static Method declared(ClassNode type, String name, String descriptor) {
    for (MethodNode method : type.methods) {
      if (method.name.equals(name) && method.desc.equals(descriptor)) {
        return new Method(type, method);
      }
    }
    return null;
  }

  private static boolean holdsReferences(String name) {
    return name.startsWith("[L") || name.startsWith("[[");
  }

  private static String componentOf(String array) {
    return Type.getType(array.substring(1)).getInternalName();
  }

  /** Whether its equals and hashCode go by identity. Clock declares both, only to call Object's. */
  public static boolean hasMethodsOfObject(String className) {
    return className.equals(OBJECT) || className.equals("java/time/Clock");
  }
}
