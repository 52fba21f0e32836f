package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.Names;
import baton.review.upgrade.CodeGraph;
import baton.review.upgrade.CodeGraph.Ref;
import java.util.*;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.*;
import org.objectweb.asm.tree.analysis.*;

/**
 * Finds the comparators that the application gives to a binary search. Such a comparator need not
 * be stored, and then cannot be tried on the stored list, so a deploy compares its code instead.
 */
final class SearchOrders {
  /** Kotlin's search may take a function of one element in the place of a comparator. */
  private static final Type KOTLIN_FUNCTION = Type.getObjectType("kotlin/jvm/functions/Function1");

  private SearchOrders() {}

  /**
   * For each search, methods that consist of the code which gives its comparator, and what each of
   * those depends on.
   */
  static Map<Method, List<Ref>> of(Originals originals, Walks walks) {
    Map<Method, List<Ref>> orders = new LinkedHashMap<>();
    Map<String, Integer> counts = new HashMap<>();
    Set<AbstractInsnNode> known = new HashSet<>();
    walks
        .all()
        .forEach(walk -> walk.slice().stream().flatMap(walks::codeRunBy).forEach(known::add));
    for (Method method : originals.ownMethods()) {
      for (List<AbstractInsnNode> expression : comparatorsIn(method, walks, originals)) {
        Method order = extract(expression, method, "", counts);
        Set<Ref> uses = usesOf(order, originals, walks);
        if (expression.stream().anyMatch(walks::mayReadAComparator)) { // It may be any stored one.
          uses.addAll(UntriedOrders.comparators(originals, false));
        }
        orders.put(order, List.copyOf(uses));
        expression.stream().flatMap(walks::codeRunBy).forEach(known::add);
      }
    }
    for (ComparatorSources.Source source : ComparatorSources.of(originals, walks, known)) {
      List<AbstractInsnNode> code =
          Arrays.stream(source.method().node().instructions.toArray())
              .filter(source.code()::contains)
              .toList();
      Method order = extract(code, source.method(), "$source", counts);
      Set<Ref> uses = usesOf(order, originals, walks);
      source.holders().stream()
          .flatMap(name -> originals.application.hierarchy().subtypes(name).stream())
          .forEach(type -> uses.add(new Ref(CodeGraph.Kind.WALKED, Names.binary(type.name))));
      orders.put(order, List.copyOf(uses));
    }
    return orders;
  }

  /** The search calls the comparators and key functions that the code constructs. */
  private static Set<Ref> usesOf(Method order, Originals originals, Walks walks) {
    Set<Ref> uses = new LinkedHashSet<>(MethodUses.of(order, originals));
    Arrays.stream(order.node().instructions.toArray())
        .flatMap(walks::codeRunBy)
        .filter(each -> each.getOpcode() == NEW)
        .map(made -> ((TypeInsnNode) made).desc)
        .sorted()
        .forEach(type -> uses.addAll(UntriedOrders.partsIn(type, originals)));
    return uses;
  }

  private static Method extract(
      List<AbstractInsnNode> code, Method whole, String suffix, Map<String, Integer> counts) {
    String name = CodeGraph.SEARCH + whole.node().name + suffix;
    int number = counts.merge(whole.owner().name + "." + name, 1, Integer::sum);
    MethodNode part = new MethodNode(whole.node().access, name + number, "()V", null, null);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(whole.node());
    // A variable's number changes with the rest of the method.
    code.stream()
        .filter(each -> !(each instanceof VarInsnNode))
        .forEach(each -> part.instructions.add(each.clone(labels)));
    return new Method(whole.owner(), part);
  }

  /**
   * A library's search counts too, and so does a walk. Kotlin adds to the name of one with default
   * arguments.
   */
  private static List<List<AbstractInsnNode>> comparatorsIn(
      Method method, Walks walks, Originals originals) {
    List<List<AbstractInsnNode>> expressions = new ArrayList<>();
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      List<Type> parameters = List.of(Type.getArgumentTypes(call.desc));
      int index =
          Math.max(
              parameters.indexOf(Type.getType(Comparator.class)),
              call.name.startsWith("binarySearch") ? parameters.indexOf(KOTLIN_FUNCTION) : -1);
      if (index >= 0 && (call.name.startsWith("binarySearch") || walks.maySearch(call))) {
        expressions.add(operandOf(call, parameters.size() - 1 - index, method));
      } else if (call.name.startsWith("binarySearch") && call.desc.contains("Ljava/lang/")) {
        List<AbstractInsnNode> natural = naturalOrdersOfEntities(method, originals);
        if (!natural.isEmpty()) {
          expressions.add(natural);
        }
      }
    }
    return expressions;
  }

  /** An entity's own order cannot be tried either, so a call of it stands for the comparator. */
  private static List<AbstractInsnNode> naturalOrdersOfEntities(
      Method method, Originals originals) {
    Hierarchy hierarchy = originals.application.hierarchy();
    return MethodUses.typesTouchedBy(method, originals).stream()
        .filter(originals.application::contains)
        .filter(
            type ->
                hierarchy.mayBeEntity(type) && hierarchy.isSubtype(type, "java/lang/Comparable"))
        .<AbstractInsnNode>map(
            type -> new MethodInsnNode(INVOKEVIRTUAL, type, "compareTo", "(Ljava/lang/Object;)I"))
        .toList();
  }

  /**
   * The code of the operand that lies beneath so many others. If it reads a local variable, the
   * code of all that is assigned to that comes with it.
   */
  private static List<AbstractInsnNode> operandOf(MethodInsnNode call, int above, Method method) {
    InsnList code = method.node().instructions;
    List<AbstractInsnNode> all = List.of(code.toArray());
    int[] depths = stackDepthsIn(method);
    int end = code.indexOf(call);
    for (int i = 0; i < above; i++) {
      end = startOfOperandBefore(end, code, depths);
    }
    List<AbstractInsnNode> own = all.subList(startOfOperandBefore(end, code, depths), end);
    List<AbstractInsnNode> operand = new ArrayList<>(own);
    for (VarInsnNode store : Instructions.of(method.node(), VarInsnNode.class)) {
      if (store.getOpcode() == ASTORE
          && own.stream()
              .anyMatch(each -> each instanceof VarInsnNode load && load.var == store.var)) {
        int at = code.indexOf(store);
        operand.addAll(all.subList(startOfOperandBefore(at, code, depths), at));
      }
    }
    return operand.stream().distinct().toList();
  }

  /** It begins where the stack was last lower, unless a jump from before leads into the rest. */
  private static int startOfOperandBefore(int end, InsnList code, int[] depths) {
    int start = end;
    boolean hasBegun = false;
    for (int i = end - 1; i >= 0; i--) {
      int from = start;
      hasBegun &=
          Instructions.jumpTargets(code.get(i)).stream()
              .map(code::indexOf)
              .noneMatch(target -> target > from && target < end);
      if (!hasBegun) {
        start = i;
        hasBegun = depths[i] < depths[end];
      }
    }
    return start;
  }

  /** The number of operands on the stack before each instruction. */
  private static int[] stackDepthsIn(Method method) {
    try {
      return Arrays.stream(
              new Analyzer<>(new BasicInterpreter()).analyze(method.owner().name, method.node()))
          .mapToInt(frame -> frame == null ? 0 : frame.getStackSize())
          .toArray();
    } catch (AnalyzerException unverifiable) {
      throw new IllegalStateException(method + " cannot be analysed", unverifiable);
    }
  }
}
