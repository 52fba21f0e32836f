package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.ACC_BRIDGE;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.CodeGraph;
import java.util.*;
import java.util.stream.Stream;
import org.objectweb.asm.tree.*;

/**
 * Finds the classes whose order escapes: something other than the JDK's sorts and sorted
 * collections may compare their objects. Such code can rely on stored values being in that order,
 * as a binary search, a tree of the application's or a library's set of ranges does. Equality
 * escapes likewise, if the application tests it outside a set or map.
 */
final class EscapedOrders {
  private static final String COMPARABLE = "java/lang/Comparable";

  private final Originals originals;
  private final Application application;
  private final Map<String, Boolean> comparingClasses = new HashMap<>();

  private EscapedOrders(Originals originals) {
    this.originals = originals;
    application = originals.application;
  }

  /** As {@link CodeGraph#escapedOrders} names them. */
  static Set<String> of(Originals originals) {
    EscapedOrders finder = new EscapedOrders(originals);
    Set<String> compared = new HashSet<>();
    Set<String> equated = new HashSet<>();
    for (Method method : finder.application.methods()) {
      if (!method.is(ACC_BRIDGE)) {
        compared.addAll(finder.typesComparedBy(method));
        equated.addAll(finder.typesEquatedBy(method));
      }
    }
    Set<String> names = new TreeSet<>();
    finder.subtypesOf(compared).forEach(names::add);
    finder.subtypesOf(equated).forEach(name -> names.add(name + CodeGraph.EQUALITY));
    return names;
  }

  private Stream<String> subtypesOf(Set<String> types) {
    return types.stream()
        .flatMap(type -> application.hierarchy().subtypes(type).stream())
        .map(type -> Names.binary(type.name));
  }

  /** What an {@code equals} compares escapes only with the object that it belongs to. */
  private Set<String> typesEquatedBy(Method method) {
    return !originals.isDependency(method.owner())
            && !method.node().name.equals("equals")
            && Instructions.calls(method.node()).stream().anyMatch(EscapedOrders::testsEquality)
        ? MethodUses.typesTouchedBy(method, originals)
        : Set.of();
  }

  private static boolean testsEquality(MethodInsnNode call) {
    return !call.owner.matches("java/lang/String|java/util/.*(Set|Map)")
        && call.name.matches("equals|deepEquals|areEqual|isEqual|indexOf|lastIndexOf|contains");
  }

  /** A dependency's generic code leaves its types to its callers, since only they know them. */
  private Set<String> typesComparedBy(Method method) {
    Set<String> types = new HashSet<>();
    List<MethodInsnNode> calls = Instructions.calls(method.node());
    calls.stream()
        .filter(call -> call.name.equals("compareTo") && application.contains(call.owner))
        .forEach(call -> types.add(call.owner));
    if (!originals.isDependency(method.owner())
        && !isOfAComparator(method)
        && calls.stream().anyMatch(call -> comparesAnyClass(call) || letsALibraryCompare(call))) {
      types.addAll(MethodUses.typesTouchedBy(method, originals));
    }
    return types;
  }

  /** What a comparator compares escapes only where the comparator is called. */
  private boolean isOfAComparator(Method method) {
    return application.hierarchy().isSubtype(method.owner().name, "java/util/Comparator");
  }

  private static boolean comparesAnyClass(MethodInsnNode call) {
    return switch (call.name) {
      case "compareTo" -> call.owner.equals(COMPARABLE) || call.owner.equals("java/lang/Enum");
      case "compare" -> call.owner.equals("java/util/Comparator");
      case "binarySearch" -> call.desc.contains("Ljava/lang/Object;");
      default -> false;
    };
  }

  /** The library's method asks for a {@link Comparable}, or its class compares by itself. */
  private boolean letsALibraryCompare(MethodInsnNode call) {
    return originals.resolve(call) instanceof Method target
        && originals.isDependency(target.owner())
        && ((target.node().signature + target.owner().signature).contains(COMPARABLE)
            || comparingClasses.computeIfAbsent(target.owner().name, this::comparesByItself));
  }

  private boolean comparesByItself(String className) {
    return application.find(className) instanceof ClassNode type
        && type.methods.stream()
            .flatMap(method -> Instructions.calls(method).stream())
            .anyMatch(EscapedOrders::comparesAnyClass);
  }
}
