package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.H_INVOKEVIRTUAL;

import baton.Entity;
import baton.Run;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Tells an action from a fluent setter or an adder. A method such as {@code refund(cents)} may have
 * a field's name by chance, and a client must not get it called. A call to an abstract method
 * counts as a use of an entity, since one may implement it.
 *
 * @param lineage the class whose methods are asked about, and then its superclasses
 */
record EntityUses(List<ClassNode> lineage, Function<String, ClassNode> classes) {
  boolean mayBeUsedBy(Method start) {
    Set<MethodNode> seen = new HashSet<>();
    ArrayDeque<MethodNode> pending = new ArrayDeque<>(List.of(start.node()));
    while (!pending.isEmpty()) {
      for (AbstractInsnNode instruction : pending.pop().instructions) {
        if (instruction instanceof FieldInsnNode access && isEntity(access.owner)) {
          return true;
        }
        for (Handle call : callsOf(instruction)) {
          // Its own methods may be overridden, as a generic base class's self() is.
          boolean isOwn = lineage.stream().anyMatch(each -> each.name.equals(call.getOwner()));
          Optional<MethodNode> callee =
              (isOwn ? lineage : lineageOf(call.getOwner(), classes))
                  .stream()
                      .flatMap(each -> each.methods.stream())
                      .filter(
                          each ->
                              each.name.equals(call.getName()) && each.desc.equals(call.getDesc()))
                      .findFirst();
          if (isEntity(call.getOwner())
              || callee.filter(each -> (each.access & ACC_ABSTRACT) != 0).isPresent()) {
            return true;
          }
          callee.filter(seen::add).ifPresent(pending::add);
        }
      }
    }
    return false;
  }

  /** A call, or the method behind a lambda. */
  private static List<Handle> callsOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case MethodInsnNode call ->
          List.of(new Handle(H_INVOKEVIRTUAL, call.owner, call.name, call.desc, call.itf));
      case InvokeDynamicInsnNode lambda ->
          Stream.of(lambda.bsmArgs)
              .filter(Handle.class::isInstance)
              .map(Handle.class::cast)
              .toList();
      default -> List.of();
    };
  }

  private boolean isEntity(String name) {
    Set<String> roots = Set.of(Type.getInternalName(Entity.class), Type.getInternalName(Run.class));
    return roots.contains(name)
        || lineageOf(name, classes).stream().anyMatch(each -> roots.contains(each.superName));
  }

  static List<ClassNode> lineageOf(String className, Function<String, ClassNode> classes) {
    return Stream.iterate(
            classes.apply(className), Objects::nonNull, each -> classes.apply(each.superName))
        .toList();
  }
}
