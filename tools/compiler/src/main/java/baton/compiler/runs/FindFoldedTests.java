package baton.compiler.runs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import baton.compiler.application.Method;
import baton.compiler.code.CodeText;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import baton.review.upgrade.FoldedTests;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the {@link FoldedTests} of the variables in one Kotlin method. */
final class FindFoldedTests {
  private static final Set<Integer> TESTS =
      Set.of(Opcodes.IFNULL, Opcodes.IFNONNULL, Opcodes.INSTANCEOF);

  private final MethodNode method;
  private final MethodFlow flow;
  private final List<AbstractInsnNode> code;
  private final ReachingDefinitions origins;
  private final int[] lines;
  private final Map<AbstractInsnNode, Integer> lineGaps = new HashMap<>();
  private final Map<Set<AbstractInsnNode>, NullPaths> nullPaths = new HashMap<>();

  FindFoldedTests(Method method, MethodFlow flow) {
    this.method = method.node();
    this.flow = flow;
    code = flow.instructions();
    origins = new ReachingDefinitions(method, true);
    lines = new int[code.size()];
    for (int i = 1; i < lines.length; i++) {
      lines[i] = code.get(i) instanceof LineNumberNode number ? number.line : lines[i - 1];
    }
    IntStream.range(0, lines.length)
        .filter(this::mayBeAFoldedIf)
        .forEach(i -> lineGaps.put(code.get(i), Math.max(0, lines[nextAfter(i)] - lines[i])));
  }

  /** At that wait, or at that call of a method which waits. */
  FoldedTests of(LocalVariableNode variable, AbstractInsnNode site) {
    int sort = Type.getType(variable.desc).getSort();
    List<AbstractInsnNode> later = codeThatMayTest(variable, site);
    Set<AbstractInsnNode> makers = origins.ofLocal(site, variable.index);
    long testCount =
        later.stream()
            .filter(each -> TESTS.contains(each.getOpcode()))
            .filter(test -> origins.ofOperand(test, 0).containsAll(makers))
            .count();
    return new FoldedTests(
        sort < Type.ARRAY ? numberIn(variable, site) : objectIn(variable, site),
        UUID.nameUUIDFromBytes(new CodeText(Map.of()).of(later).toString().getBytes(UTF_8))
            .toString(),
        (int) testCount,
        flagsIn(later),
        later.stream().map(lineGaps::get).filter(Objects::nonNull).toList());
  }

  /**
   * kotlinc folds a test wherever one small literal alone reaches it, even in a var. Any other
   * number may be declared nullable, since kotlinc leaves out a box that is never null.
   */
  private String numberIn(LocalVariableNode variable, AbstractInsnNode site) {
    String number =
        theOnly(
            code.stream()
                .filter(store -> FindLiterals.assigns(store, variable))
                .filter(store -> after(store, upToAStoreIn(variable)).contains(site))
                .map(store -> FindLiterals.storedBy(store).orElse("")));
    if (number.isEmpty() || Type.getType(variable.desc).getSort() > Type.INT) {
      return FoldedTests.NOT_NULL;
    }
    return variable.desc.equals("C") ? "'" + number + "'" : number;
  }

  /** kotlinc knows what the method itself makes, and that a value has passed a test for null. */
  private String objectIn(LocalVariableNode variable, AbstractInsnNode site) {
    Set<AbstractInsnNode> makers = origins.ofLocal(site, variable.index);
    String made = theOnly(makers.stream().map(FindFoldedTests::objectMadeBy));
    return made.isEmpty()
            && !makers.isEmpty()
            && !nullPaths
                .computeIfAbsent(makers, _ -> NullPaths.from(makers, method))
                .reachesVariable(variable.index, site)
        ? FoldedTests.NOT_NULL
        : made;
  }

  private static String objectMadeBy(AbstractInsnNode maker) {
    return switch (maker) {
      case TypeInsnNode made -> made.getOpcode() == Opcodes.NEW ? made.desc : "[" + made.desc;
      case MethodInsnNode box
          when box.owner.startsWith("java/lang/") && box.name.equals("valueOf") ->
          box.owner;
      default ->
          Instructions.literalOf(maker)
              .map(constant -> Type.getInternalName(constant.getClass()))
              .orElse(maker.getOpcode() == Opcodes.ACONST_NULL ? FoldedTests.NULL : "");
    };
  }

  /** Empty unless all are the same. */
  private static String theOnly(Stream<String> facts) {
    return facts.distinct().reduce((_, _) -> "").orElse("");
  }

  /** The code up to the next store, or all of it if the value is read and may so be copied. */
  private List<AbstractInsnNode> codeThatMayTest(
      LocalVariableNode variable, AbstractInsnNode site) {
    List<AbstractInsnNode> near = after(site, upToAStoreIn(variable));
    boolean isRead =
        near.stream()
            .anyMatch(
                each ->
                    each instanceof VarInsnNode load
                        && load.var == variable.index
                        && !FindLiterals.assigns(load, variable));
    return isRead ? after(site, flow::targets) : near;
  }

  private IntFunction<List<Integer>> upToAStoreIn(LocalVariableNode variable) {
    return index ->
        FindLiterals.assigns(code.get(index), variable) ? List.of() : flow.targets(index);
  }

  private List<AbstractInsnNode> after(AbstractInsnNode start, IntFunction<List<Integer>> edges) {
    BitSet reached = MethodFlow.reachedFrom(flow.targets(flow.indexOf(start)), edges);
    return reached.stream().mapToObj(code::get).filter(each -> each.getOpcode() >= 0).toList();
  }

  private static String flagsIn(List<AbstractInsnNode> code) {
    return code.stream()
        .flatMap(each -> Instructions.literalOf(each).stream())
        .filter(Integer.class::isInstance)
        .map(number -> number.equals(0) || number.equals(1) ? number.toString() : ".")
        .collect(joining());
  }

  /**
   * kotlinc keeps a {@code nop} for a line that begins with no other code. The other such lines
   * open a {@code try}, a loop or a {@code when}, or close what was inlined.
   */
  private boolean mayBeAFoldedIf(int index) {
    if (code.get(index).getOpcode() != Opcodes.NOP
        || flow.before(code.get(index)) == null
        || onLine(lines[index])
            .anyMatch(
                each -> each.getOpcode() > Opcodes.NOP && flow.indexOf(each) <= nextAfter(index))) {
      return false;
    }
    int next = nextAfter(index);
    return method.tryCatchBlocks.stream()
            .noneMatch(block -> lines[nextAfter(flow.indexOf(block.start))] == lines[index])
        && code.subList(index, code.size()).stream()
            .flatMap(jump -> Instructions.jumpTargets(jump).stream())
            .noneMatch(target -> nextAfter(flow.indexOf(target)) == index)
        && !isInlined(index, next)
        && !opensAWhen(index, next);
  }

  /** Whether it ends an inlined body, or its innermost one is that of a function. */
  private boolean isInlined(int index, int next) {
    return method.localVariables.stream()
        .filter(marker -> marker.name.startsWith("$i$"))
        .filter(marker -> flow.indexOf(marker.start) < index && index < flow.indexOf(marker.end))
        .reduce((a, b) -> flow.indexOf(a.start) > flow.indexOf(b.start) ? a : b)
        .filter(marker -> marker.name.startsWith("$i$f$") || flow.indexOf(marker.end) < next)
        .isPresent();
  }

  /** The first condition follows at once or after a comment, while a skipped block is longer. */
  private boolean opensAWhen(int index, int next) {
    return lines[next] - lines[index] <= 2
        && onLine(lines[next]).anyMatch(each -> flow.successors(flow.indexOf(each)).size() > 1);
  }

  private Stream<AbstractInsnNode> onLine(int line) {
    return IntStream.range(0, lines.length).filter(i -> lines[i] == line).mapToObj(code::get);
  }

  /** The index of the next instruction that is no label or line number. */
  private int nextAfter(int index) {
    return IntStream.range(index + 1, code.size())
        .filter(i -> code.get(i).getOpcode() >= 0)
        .findFirst()
        .orElse(index);
  }
}
