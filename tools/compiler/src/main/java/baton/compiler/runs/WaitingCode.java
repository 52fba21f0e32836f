package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.V21;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.application.OptIns;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Instructions;
import baton.review.upgrade.StoredCode;
import baton.steps.calls.RunVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The code that a waiting run keeps across deploys: a {@code run()}, its private methods that wait,
 * and whatever javac or kotlinc has generated for those, such as the bodies of lambdas. No source
 * can name the generated parts, so a later version could not be asked to keep them.
 *
 * @param methods {@code run()} and then the others, in the order in which the code leads to them
 * @param classes the anonymous and generated classes, each of which is kept whole
 */
public record WaitingCode(List<Method> methods, List<ClassNode> classes) {
  public static WaitingCode of(Method run, Application application) {
    Hierarchy hierarchy = application.hierarchy();
    SequencedSet<Method> methods = new LinkedHashSet<>(List.of(run));
    SequencedSet<ClassNode> classes = new LinkedHashSet<>();
    for (Deque<Method> open = new ArrayDeque<>(methods); !open.isEmpty(); ) {
      Mentions mentions = new Mentions(List.of(open.remove()), hierarchy);
      for (String name : mentions.classes()) {
        if (application.classPath().own().contains(name)
            && application.find(name) instanceof ClassNode type
            && isGenerated(type)
            && type != run.owner()
            && classes.add(type)) {
          open.addAll(methodsOf(type));
        }
      }
      for (Method callee : mentions.methods()) {
        if (application.classPath().own().contains(callee.owner().name)
            && !classes.contains(callee.owner())
            && (isGenerated(callee) || (callee.is(ACC_PRIVATE) && waits(callee, hierarchy)))
            && methods.add(callee)) {
          open.add(callee);
        }
      }
    }
    return new WaitingCode(List.copyOf(methods), List.copyOf(classes));
  }

  /** The {@code run()} that objects of that class have, or null. */
  public static Method runOf(ClassNode type, Hierarchy hierarchy) {
    return hierarchy.superclasses(type.name).stream()
        .flatMap(each -> methodsOf(each).stream())
        .filter(method -> WaitFinder.isRun(method) && !method.is(ACC_BRIDGE))
        .findFirst()
        .orElse(null);
  }

  public Method run() {
    return methods.getFirst();
  }

  /** The methods, and those of the classes. */
  public List<Method> allMethods() {
    return Stream.concat(
            methods.stream(), classes.stream().flatMap(type -> methodsOf(type).stream()))
        .toList();
  }

  /**
   * A digest that only a change to what the code does or stores can change. It leaves out lines and
   * the numbers of generated names, which an edit elsewhere moves. It has the generic types of what
   * the code uses, since those say what its variables hold.
   */
  String version(Application application) {
    Map<String, String> names = new HashMap<>();
    methods.forEach(each -> names.put(keyOf(each), "m" + names.size()));
    classes.forEach(each -> names.put(each.name, "c" + names.size()));
    ClassWriter writer = new ClassWriter(0);
    ClassVisitor out = new ClassRemapper(writer, new SimpleRemapper(ASM9, names));
    for (Method method : allMethods().reversed()) {
      ClassNode owner = method.owner();
      MethodNode node = method.node();
      out.visit(V21, 0, owner.name, null, Hierarchy.OBJECT, null);
      node.accept(withoutLines(out.visitMethod(0, node.name, node.desc, node.signature, null)));
    }
    Mentions used = new Mentions(allMethods(), application.hierarchy());
    List<Object> facts = new ArrayList<>();
    used.fields().forEach(field -> facts.add(field.node().signature));
    used.methods().stream()
        .filter(method -> application.contains(method.owner().name))
        .forEach(method -> facts.add(method.node().signature));
    OptIns optIns = new OptIns(application);
    optIns.implementing(OptIns.EFFECT).stream()
        .filter(effect -> used.classes().contains(effect.name))
        .forEach(effect -> facts.add(optIns.answerSignature(effect)));
    out.visitSource(null, facts.toString());
    long digest = UUID.nameUUIDFromBytes(writer.toByteArray()).getMostSignificantBits();
    return RunVersions.versionOf(digest, RunMigration.newestIn(run().owner()));
  }

  /** As a {@link SimpleRemapper} looks it up. */
  public static String keyOf(Method method) {
    return method.owner().name + "." + method.node().name + method.node().desc;
  }

  private static MethodVisitor withoutLines(MethodVisitor next) {
    return new MethodVisitor(ASM9, next) {
      @Override
      public void visitLineNumber(int line, Label start) {}
    };
  }

  private static List<Method> methodsOf(ClassNode type) {
    return type.methods.stream().map(node -> new Method(type, node)).toList();
  }

  private static boolean isGenerated(ClassNode type) {
    return (type.access & ACC_SYNTHETIC) != 0 || type.name.matches(".*\\$[0-9]+");
  }

  /** The private ones with a dollar are Kotlin's local functions. */
  private static boolean isGenerated(Method method) {
    String name = method.node().name;
    return StoredCode.isLambdaBody(name)
        || name.startsWith("access$")
        || (method.is(ACC_PRIVATE) && method.isStatic() && name.contains("$"));
  }

  /** Whether it waits, itself or in a private method that it leads to. */
  public static boolean waits(Method method, Hierarchy hierarchy) {
    Set<Method> seen = new HashSet<>(List.of(method));
    for (Deque<Method> open = new ArrayDeque<>(seen); !open.isEmpty(); ) {
      for (MethodInsnNode call : Instructions.calls(open.remove().node())) {
        if (WaitKind.of(CallTarget.of(call), hierarchy) != null) {
          return true;
        } else if (hierarchy.resolve(call) instanceof Method callee
            && callee.owner() == method.owner()
            && callee.is(ACC_PRIVATE)
            && seen.add(callee)) {
          open.add(callee);
        }
      }
    }
    return false;
  }
}
