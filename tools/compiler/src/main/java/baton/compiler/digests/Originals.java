package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The application's classes as javac wrote them. What the passes have made of a class, and whether
 * they have kept it, depends on the rest of the application.
 */
final class Originals {
  final Application application;
  private final Map<String, ClassNode> classes = new HashMap<>();
  private final Map<String, List<Method>> instanceMethods = new HashMap<>();
  private final Map<String, List<Method>> ownTargets = new HashMap<>();

  Originals(Application application) {
    this.application = application;
  }

  /** Null for the JDK's classes. One that the compiler has added is given as it is. */
  ClassNode find(String name) {
    return classes.computeIfAbsent(
        name,
        _ -> {
          byte[] bytes = application.originalBytes().get(name);
          if (bytes == null) {
            return application.find(name);
          }
          ClassNode type = new ClassNode();
          new ClassReader(bytes).accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
          return type;
        });
  }

  /** Those that the application's author wrote. */
  List<ClassNode> ownClasses() {
    return application.classes().stream()
        .filter(kept -> !isDependency(kept) && application.originalBytes().containsKey(kept.name))
        .map(kept -> find(kept.name))
        .toList();
  }

  List<Method> ownMethods() {
    return ownClasses().stream()
        .flatMap(type -> type.methods.stream().map(node -> new Method(type, node)))
        .toList();
  }

  boolean isOwn(String className) {
    return find(className) instanceof ClassNode type && !isDependency(type);
  }

  /** Whether it is a library's class, or one that the compiler puts in the place of the JDK's. */
  boolean isDependency(ClassNode type) {
    return type.name.startsWith("baton/library/")
        || !(application.find(type.name) instanceof ClassNode kept)
        || application.isDependency(kept);
  }

  /** Of the application's: the class itself, then its superclasses, and then its interfaces. */
  private Set<String> supertypesOf(String className) {
    List<String> names = new ArrayList<>();
    for (ClassNode type = find(className); type != null; type = find(type.superName)) {
      names.add(type.name);
    }
    for (int i = 0; i < names.size(); i++) {
      find(names.get(i)).interfaces.stream().filter(each -> find(each) != null).forEach(names::add);
    }
    return new LinkedHashSet<>(names);
  }

  /** The application's methods that a virtual call on exactly this class may run, by name. */
  List<Method> instanceMethodsOf(String className) {
    return instanceMethods.computeIfAbsent(className, this::collectInstanceMethods);
  }

  /** A class's method hides those after it. Any interface's may be the most specific. */
  private List<Method> collectInstanceMethods(String className) {
    Map<String, Method> methods = new TreeMap<>();
    for (String supertype : supertypesOf(className)) {
      if (find(supertype) instanceof ClassNode type) {
        for (MethodNode node : type.methods) {
          Method method = new Method(type, node);
          String signature = node.name + node.desc;
          if (!method.is(ACC_STATIC | ACC_PRIVATE | ACC_ABSTRACT)
              && !method.isConstructor()
              && methods.putIfAbsent(signature, method) instanceof Method first
              && (first.owner().access & ACC_INTERFACE) != 0) {
            methods.put(signature + supertype, method);
          }
        }
      }
    }
    return List.copyOf(methods.values());
  }

  /** The application's declaration that the call refers to, or null. */
  Method resolve(MethodInsnNode call) {
    for (String supertype : supertypesOf(call.owner)) {
      // A lambda's class may call a method that the compiler has added to its host.
      for (ClassNode type : new ClassNode[] {find(supertype), application.find(supertype)}) {
        for (MethodNode node : type == null ? List.<MethodNode>of() : type.methods) {
          if (node.name.equals(call.name) && node.desc.equals(call.desc)) {
            return new Method(type, node);
          }
        }
      }
    }
    return null;
  }

  /**
   * The only method of the application's that the call can run, whatever classes are added. Another
   * object's {@code hashCode} does not count, since that object notes the call itself.
   */
  Method boundTargetOf(MethodInsnNode call) {
    if (!(resolve(call) instanceof Method target) || target.is(ACC_ABSTRACT)) {
      return null;
    }
    boolean isBound =
        target.is(ACC_STATIC | ACC_PRIVATE | ACC_FINAL)
            || target.isConstructor()
            || (find(call.owner).access & ACC_FINAL) != 0;
    return call.getOpcode() == INVOKESPECIAL || (isBound && !isHashCode(call)) ? target : null;
  }

  /** The methods of the application's author that the call may run. */
  List<Method> ownTargetsOf(MethodInsnNode call) {
    return ownTargets.computeIfAbsent(
        call.owner + "." + call.name + call.desc,
        _ ->
            application.hierarchy().subtypes(call.owner).stream()
                .map(type -> resolve(new MethodInsnNode(0, type.name, call.name, call.desc)))
                .filter(target -> target != null && !isDependency(target.owner()))
                .distinct()
                .toList());
  }

  /** The call that a lambda or a method reference makes. Null if the site is neither. */
  static MethodInsnNode callOf(InvokeDynamicInsnNode site) {
    return site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
            && site.bsmArgs[1] instanceof Handle body
        ? new MethodInsnNode(0, body.getOwner(), body.getName(), body.getDesc(), body.isInterface())
        : null;
  }

  static boolean isHashCode(MethodInsnNode call) {
    return call.name.equals("hashCode") && call.desc.equals("()I");
  }
}
