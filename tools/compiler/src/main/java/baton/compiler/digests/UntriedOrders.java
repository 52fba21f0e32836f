package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;

import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.CodeGraph.Kind;
import baton.review.upgrade.CodeGraph.Ref;
import java.util.*;
import org.objectweb.asm.tree.*;

/**
 * The orders whose code a search depends on, since a deploy cannot try them on the stored values.
 * It tries only the application's own values, and does not rely on that for a walk over entities.
 */
final class UntriedOrders {
  /** The interfaces of which a comparator may be composed, and their methods. */
  private static final Map<String, String> COMPARATOR_PARTS =
      new TreeMap<>(
          Map.of(
              "java/util/Comparator", "compare",
              "java/util/function/Function", "apply",
              "java/util/function/ToIntFunction", "applyAsInt",
              "java/util/function/ToLongFunction", "applyAsLong",
              "java/util/function/ToDoubleFunction", "applyAsDouble"));

  private UntriedOrders() {}

  static List<Ref> natural(Originals originals, boolean spansEntities) {
    return methods("java/lang/Comparable", "compareTo", originals, spansEntities);
  }

  static List<Ref> comparators(Originals originals, boolean spansEntities) {
    List<Ref> parts = new ArrayList<>();
    COMPARATOR_PARTS.forEach(
        (type, name) -> parts.addAll(methods(type, name, originals, spansEntities)));
    return parts;
  }

  /** The methods by which an object of that class may be a comparator, or a part of one. */
  static List<Ref> partsIn(String className, Originals originals) {
    return COMPARATOR_PARTS.entrySet().stream()
        .filter(part -> originals.application.hierarchy().isSubtype(className, part.getKey()))
        .map(part -> new Ref(Kind.DISPATCH, Names.binary(className), part.getValue()))
        .toList();
  }

  private static List<Ref> methods(
      String supertype, String name, Originals originals, boolean spansEntities) {
    return originals.application.hierarchy().subtypes(supertype).stream()
        .filter(type -> spansEntities || !takesOwnValues(type, name, originals))
        .map(type -> new Ref(Kind.METHOD, Names.binary(type.name), name))
        .toList();
  }

  /** A generic method shows what it takes by the cast of its first argument. */
  private static boolean takesOwnValues(ClassNode type, String name, Originals originals) {
    return ((type.access & ACC_ENUM) != 0 && name.equals("compareTo"))
        || originals.instanceMethodsOf(type.name).stream()
            .filter(each -> each.node().name.equals(name))
            .flatMap(each -> Instructions.of(each.node(), VarInsnNode.class).stream())
            .anyMatch(
                load ->
                    load.var == 1
                        && load.getNext() instanceof TypeInsnNode cast
                        && cast.getOpcode() == CHECKCAST
                        && originals.application.contains(cast.desc)
                        && !originals.application.hierarchy().mayBeEntity(cast.desc));
  }
}
