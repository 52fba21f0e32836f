package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Hierarchy;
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
   * @param holders the classes in whose fields the comparator may be put. There are none if it may
   *     also reach a search without being stored, since a deploy can try only what is stored.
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
    Set<String> temporary = classesOfTemporaries(originals);
    List<Source> sources = new ArrayList<>();
    for (Method method : originals.ownMethods()) {
      Map<Set<String>, Set<AbstractInsnNode>> byHolders = new LinkedHashMap<>();
      for (AbstractInsnNode each : method.node().instructions) {
        if (!known.contains(each) && flow.isFunction(typeMadeBy(each, originals))) {
          Set<Object> reached = flow.placesReachedFrom(each, _ -> false);
          if (!Collections.disjoint(reached, comparators)) {
            boolean isStoredFirst =
                Collections.disjoint(
                    flow.placesReachedFrom(each, type -> !temporary.contains(type)), comparators);
            Set<String> holders = isStoredFirst ? ValueFlow.holdersAmong(reached) : Set.of();
            Set<AbstractInsnNode> code = byHolders.computeIfAbsent(holders, _ -> new HashSet<>());
            code.add(each);
            code.addAll(walks.slicerOf(method).dataOf(each));
          }
        }
      }
      byHolders.forEach((holders, code) -> sources.add(new Source(method, code, holders)));
    }
    return sources;
  }

  /**
   * The classes whose objects may live only within a request. An object is known to be stored only
   * if it is an entity, or is assigned, as it is made, to a field of one that is known to be
   * stored.
   */
  private static Set<String> classesOfTemporaries(Originals originals) {
    Hierarchy hierarchy = originals.application.hierarchy();
    Set<String> unassigned = new HashSet<>();
    Map<String, Collection<String>> partsByHolder = new HashMap<>();
    for (Method method : originals.ownMethods()) {
      for (AbstractInsnNode each : method.node().instructions) {
        if ((each instanceof InvokeDynamicInsnNode site ? Originals.callOf(site) : each)
                instanceof MethodInsnNode call
            && call.name.equals("<init>")
            && originals.isOwn(call.owner)
            && !hierarchy.isEntity(call.owner)) {
          Collection<String> made =
              each.getNext() instanceof FieldInsnNode field
                      && field.getOpcode() == PUTFIELD
                      && each == call
                  ? partsByHolder.computeIfAbsent(field.owner, _ -> new HashSet<>())
                  : unassigned;
          made.addAll(hierarchy.supertypes(call.owner));
        }
      }
    }
    return Slicer.closure(unassigned, holder -> partsByHolder.getOrDefault(holder, List.of()));
  }

  /** It is void if the instruction only hands on what the application made elsewhere. */
  static Type typeMadeBy(AbstractInsnNode instruction, Originals originals) {
    return switch (instruction) {
      case InvokeDynamicInsnNode site -> Type.getReturnType(site.desc);
      case MethodInsnNode call when !originals.isOwn(call.owner) -> Type.getReturnType(call.desc);
      case FieldInsnNode read when read.getOpcode() == GETSTATIC -> Type.getType(read.desc);
      case TypeInsnNode made when made.getOpcode() == NEW -> Type.getObjectType(made.desc);
      default -> Type.VOID_TYPE;
    };
  }
}
