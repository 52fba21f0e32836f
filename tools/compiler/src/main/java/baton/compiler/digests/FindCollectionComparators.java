package baton.compiler.digests;

import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.compiler.lower.LowerLambdas;
import baton.review.upgrade.CollectionComparators;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Finds the {@link CollectionComparators} of an application. */
public final class FindCollectionComparators {
  private static final List<String> SORTED =
      List.of("java/util/SortedSet", "java/util/SortedMap", "java/util/PriorityQueue");

  private FindCollectionComparators() {}

  public static CollectionComparators of(Application application) {
    Originals originals = new Originals(application);
    List<MethodInsnNode> makers =
        originals.ownMethods().stream()
            .flatMap(method -> Instructions.calls(method.node()).stream())
            .filter(call -> makesSortedCollection(call, application))
            .toList();
    Set<String> names = new HashSet<>();
    if (makers.isEmpty()) {
      return new CollectionComparators(names);
    }
    ValueFlow flow = new ValueFlow(originals, true);
    Set<Object> comparators = new HashSet<>();
    makers.forEach(call -> comparators.addAll(flow.functionsGivenTo(call)));
    for (Method method : originals.ownMethods()) {
      for (AbstractInsnNode each : method.node().instructions) {
        if (flow.isFunction(ComparatorSources.typeMadeBy(each, originals))
            && storedNameOf(each, method) instanceof String name
            && !Collections.disjoint(flow.placesReachedFrom(each, _ -> false), comparators)) {
          names.add(Names.binary(name));
        }
      }
    }
    return new CollectionComparators(names);
  }

  private static boolean makesSortedCollection(MethodInsnNode call, Application application) {
    String made =
        call.name.equals("<init>") ? call.owner : Type.getReturnType(call.desc).getInternalName();
    return call.desc.contains("Ljava/util/Comparator;")
        && SORTED.stream().anyMatch(sorted -> application.hierarchy().isSubtype(made, sorted));
  }

  /** Null for what a library makes. */
  private static String storedNameOf(AbstractInsnNode source, Method method) {
    return switch (source) {
      case InvokeDynamicInsnNode _ -> LowerLambdas.prefixOfLambdasIn(method);
      case FieldInsnNode constant -> constant.owner + "." + constant.name;
      case TypeInsnNode made -> made.desc;
      default -> null;
    };
  }
}
