package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.*;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;

/** Finds the code that makes the comparator of a search, or a part of one, wherever that stands. */
final class ComparatorSources {
  /**
   * Some of one method's instructions.
   *
   * @param holders the classes in whose fields the comparator may be put
   */
  record Source(Method method, Set<AbstractInsnNode> code, Set<String> holders) {}

  private ComparatorSources() {}

  /** It leaves out the instructions that are already known. */
  static List<Source> of(Originals originals, Walks walks, Set<AbstractInsnNode> known) {
    List<MethodInsnNode> searches =
        Stream.concat(
                originals.ownMethods().stream()
                    .flatMap(method -> Instructions.calls(method.node()).stream())
                    .filter(Walks::searchesByAComparator),
                walks.all().stream()
                    .flatMap(walk -> walk.calls().stream())
                    .filter(Walks::callsAComparator))
            .toList();
    if (searches.isEmpty()) {
      return List.of();
    }
    ValueFlow flow = new ValueFlow(originals, true);
    Set<Object> comparators = new HashSet<>();
    searches.forEach(call -> comparators.addAll(flow.functionsGivenTo(call)));
    List<Source> sources = new ArrayList<>();
    for (Method method : originals.ownMethods()) {
      Map<Set<String>, Set<AbstractInsnNode>> byHolders = new LinkedHashMap<>();
      for (AbstractInsnNode each : method.node().instructions) {
        if (!known.contains(each) && flow.isFunction(typeMadeBy(each, originals))) {
          Set<Object> reached = flow.placesReachedFrom(each);
          if (!Collections.disjoint(reached, comparators)) {
            Set<AbstractInsnNode> code =
                byHolders.computeIfAbsent(ValueFlow.holdersAmong(reached), _ -> new HashSet<>());
            code.add(each);
            code.addAll(walks.slicerOf(method).dataOf(each));
          }
        }
      }
      byHolders.forEach((holders, code) -> sources.add(new Source(method, code, holders)));
    }
    return sources;
  }

  /** It is void if the instruction only hands on what the application made elsewhere. */
  private static Type typeMadeBy(AbstractInsnNode instruction, Originals originals) {
    return switch (instruction) {
      case InvokeDynamicInsnNode site -> Type.getReturnType(site.desc);
      case MethodInsnNode call when !originals.isOwn(call.owner) -> Type.getReturnType(call.desc);
      case FieldInsnNode read when read.getOpcode() == GETSTATIC -> Type.getType(read.desc);
      case TypeInsnNode made when made.getOpcode() == NEW -> Type.getObjectType(made.desc);
      default -> Type.VOID_TYPE;
    };
  }
}
