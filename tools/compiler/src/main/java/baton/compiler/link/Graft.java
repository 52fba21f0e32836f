package baton.compiler.link;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ICONST_0;

import baton.compiler.application.ClassPath;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.runs.KeptRun;
import baton.compiler.runs.WaitingCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.commons.SimpleRemapper;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InnerClassNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Copies kept code into the next version's class files, under names that have its version. Every
 * stage of the compiler then treats it as if the user had written it there.
 */
final class Graft {
  private final ClassPath next;
  private final Map<String, ClassNode> changed = new TreeMap<>();

  private Graft(ClassPath next) {
    this.next = next;
  }

  /**
   * {@code isUsed} tells the names of the anonymous and generated classes that are worth a copy.
   */
  static ClassPath onto(ClassPath next, List<KeptVersion> versions, Predicate<String> isUsed) {
    Graft graft = new Graft(next);
    versions.forEach(version -> graft.add(version, isUsed));
    SortedMap<String, byte[]> classFiles = new TreeMap<>(next.classFiles());
    Set<String> own = new TreeSet<>(next.own());
    graft.changed.forEach((name, type) -> classFiles.put(name, toBytes(type)));
    own.addAll(graft.changed.keySet());
    return new ClassPath(classFiles, own, next.resources(), next.digest());
  }

  static ClassNode parse(byte[] classFile, Remapper names) {
    ClassNode type = new ClassNode();
    new ClassReader(classFile).accept(new ClassRemapper(type, names), ClassReader.SKIP_FRAMES);
    return type;
  }

  /** Only the compiler reads these class files, and it needs no frames. */
  static byte[] toBytes(ClassNode type) {
    ClassWriter writer = new ClassWriter(0);
    type.accept(writer);
    return writer.toByteArray();
  }

  private void add(KeptVersion kept, Predicate<String> isUsed) {
    Map<String, String> names = new HashMap<>();
    kept.code().classes().forEach(type -> names.put(type.name, kept.nameOfCopy(type)));
    kept.code()
        .methods()
        .forEach(method -> names.put(keyInClassFile(method, kept), kept.nameOfCopy(method)));
    Remapper marks = new SimpleRemapper(ASM9, names);
    for (ClassNode source : kept.code().methods().stream().map(Method::owner).distinct().toList()) {
      List<MethodNode> copies = parse(kept.old().originalBytes().get(source.name), marks).methods;
      for (int i = 0; i < copies.size(); i++) {
        Method method = new Method(source, source.methods.get(i));
        if (kept.code().methods().contains(method) && open(source.name) instanceof ClassNode host) {
          addMethod(copies.get(i), host, method.equals(kept.code().run()) ? kept.mark() : null);
        }
      }
    }
    for (ClassNode source : kept.code().classes()) {
      if (isUsed.test(kept.nameOfCopy(source)) && !changed.containsKey(kept.nameOfCopy(source))) {
        addClass(parse(kept.old().originalBytes().get(source.name), marks), open(kept.owner()));
      }
    }
  }

  /** The application's own descriptor may name a substitute. Its methods are in the same order. */
  private static String keyInClassFile(Method method, KeptVersion kept) {
    ClassNode written = parse(kept.old().originalBytes().get(method.owner().name));
    return WaitingCode.keyOf(
        new Method(written, written.methods.get(method.owner().methods.indexOf(method.node()))));
  }

  private static ClassNode parse(byte[] classFile) {
    return parse(classFile, new SimpleRemapper(ASM9, Map.of()));
  }

  /** {@code mark} is null for any method but {@code run()}. */
  private static void addMethod(MethodNode copy, ClassNode host, KeptRun mark) {
    copy.visibleAnnotations = null;
    if (mark != null) {
      copy.access = ACC_PRIVATE;
      mark.mark(copy);
    }
    for (FieldInsnNode read : Instructions.of(copy, FieldInsnNode.class)) {
      // The class has this field only while it has an assertion, and they are always checked.
      if (read.name.equals("$assertionsDisabled")) {
        copy.instructions.set(read, new InsnNode(ICONST_0));
      }
    }
    if (host.methods.stream()
        .noneMatch(each -> (each.name + each.desc).equals(copy.name + copy.desc))) {
      host.methods.add(copy);
    }
  }

  /** The JVM wants the class around a nested one, and the host of its nest, to list it. */
  private void addClass(ClassNode copy, ClassNode run) {
    changed.put(copy.name, copy);
    if (copy.nestHostClass != null) {
      copy.nestHostClass = Objects.requireNonNullElse(run.nestHostClass, run.name);
      open(copy.nestHostClass).visitNestMember(copy.name);
    }
    for (InnerClassNode inner : copy.innerClasses) {
      String outer =
          Objects.requireNonNullElse(
              inner.outerName, copy.outerClass == null ? run.name : copy.outerClass);
      if (inner.name.equals(copy.name)
          && open(outer) instanceof ClassNode around
          && around != copy) {
        inner.accept(around);
      }
    }
  }

  /** The class, to be changed, or null if the next version has none of that name. */
  private ClassNode open(String name) {
    return changed.computeIfAbsent(
        name, _ -> next.own().contains(name) ? parse(next.classFiles().get(name)) : null);
  }
}
