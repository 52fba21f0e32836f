package baton.compiler.runs;

import baton.compiler.application.KotlinSignatures.Parameter;
import baton.compiler.application.Method;
import baton.compiler.application.ValueClasses;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import baton.review.upgrade.InferredType;
import baton.review.upgrade.InferredType.Trait;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Infers whether a Kotlin variable may be null or read-only at a wait, and whether the code after
 * the wait relies on the opposite. What is unsure counts as neither, so that it refuses no deploy.
 */
final class VariableTraits {
  private static final Pattern MAP_LOOKUP = Pattern.compile("java/util/\\w*Map\\.(get|put|remove)");
  private static final Pattern READ_ONLY =
      Pattern.compile("kotlin/collections/(Collection|List|Set|Map)");
  private static final Pattern MUTATOR =
      Pattern.compile(
          "(java/util|kotlin/collections)/\\w+\\.((add|put|remove|retain)[A-Za-z]*|set|clear|sort|sortWith)");

  /** An instruction, and the depth of one of the operands that it takes. */
  private record Use(AbstractInsnNode user, int depth) {
    static Stream<Use> of(AbstractInsnNode user) {
      int count = user instanceof MethodInsnNode call ? Instructions.operandCount(call) : 0;
      return IntStream.range(0, count).mapToObj(depth -> new Use(user, depth));
    }

    /** As {@code is MutableList} does. */
    boolean testsMutability() {
      return user instanceof MethodInsnNode call
          && call.owner.equals("kotlin/jvm/internal/TypeIntrinsics")
          && call.name.startsWith("isMutable");
    }

    boolean mutates() {
      return user instanceof MethodInsnNode call
          && depth == Instructions.operandCount(call) - 1
          && MUTATOR.matcher(call.owner + "." + call.name).matches();
    }
  }

  private final ReachingDefinitions origins;
  private final ValueClasses declarations;
  private final Set<AbstractInsnNode> makers;
  private final MethodNode method;
  private final AbstractInsnNode wait;
  private final int slot;
  private final List<Use> laterUses;

  VariableTraits(
      LocalVariableNode variable,
      Method method,
      AbstractInsnNode wait,
      ReachingDefinitions origins,
      ValueClasses declarations) {
    this.origins = origins;
    this.declarations = declarations;
    makers = origins.ofLocal(wait, variable.index);
    List<AbstractInsnNode> code = List.of(method.node().instructions.toArray());
    laterUses = usesIn(code.subList(code.indexOf(wait), code.size()));
    this.method = method.node();
    this.wait = wait;
    slot = variable.index;
  }

  InferredType addedTo(InferredType type) {
    List<Trait> mayBe = new ArrayList<>();
    List<Trait> mustNotBe = new ArrayList<>();
    NullPaths stored = NullPaths.after(wait, slot, method);
    boolean isNeeded = stored.reachesOperand(this::needsAValue);
    // Kotlin allows both only by a smart cast, which the analysis has then missed.
    boolean mayBeNull = makers.stream().anyMatch(this::mayStoreNull);
    if (isNeeded && !mayBeNull) {
      mustNotBe.add(Trait.NULL);
    } else if (mayBeNull && !isNeeded && !stored.reachesOperand(NullPaths::asserts)) {
      mayBe.add(Trait.NULL);
    }
    if (laterUses.stream().anyMatch(Use::mutates)
        && laterUses.stream().noneMatch(Use::testsMutability)) {
      mustNotBe.add(Trait.READ_ONLY);
    } else if (makers.stream().anyMatch(this::givesReadOnly)) {
      mayBe.add(Trait.READ_ONLY);
    }
    return new InferredType(type.names(), type.isDeclared(), type.arguments(), mayBe, mustNotBe);
  }

  private boolean needsAValue(AbstractInsnNode user, int depth) {
    if (user instanceof MethodInsnNode call && depth < Instructions.operandCount(call)) {
      return depth == Type.getArgumentCount(call.desc) || declarations.refusesNull(call, depth);
    }
    return user.getOpcode() == Opcodes.GETFIELD && depth == 0;
  }

  /** Where no declaration tells, as for a value from Java, the code's own test for null does. */
  private boolean mayStoreNull(AbstractInsnNode maker) {
    Optional<Parameter> declared = declarations.typeGivenBy(maker);
    boolean isNullable =
        maker.getOpcode() == Opcodes.ACONST_NULL
            || declared.filter(Parameter::isNullable).isPresent()
            || (maker instanceof MethodInsnNode call
                && MAP_LOOKUP.matcher(call.owner + "." + call.name).matches());
    boolean isUndeclared =
        (maker instanceof MethodInsnNode || maker instanceof FieldInsnNode)
            && declared.map(Parameter::className).orElse("").isEmpty();
    if (!isNullable && !isUndeclared) {
      return false;
    }
    NullPaths paths =
        NullPaths.from(
            Stream.of(method.instructions.toArray())
                .filter(each -> each == maker || readOneProperty(each, maker))
                .collect(Collectors.toSet()),
            method);
    return paths.reachesVariable(slot, wait)
        && (isNullable || paths.reachesOperand(VariableTraits::testsForNull));
  }

  private static boolean testsForNull(AbstractInsnNode user, int depth) {
    return depth == 0
        && (user.getOpcode() == Opcodes.IFNULL || user.getOpcode() == Opcodes.IFNONNULL);
  }

  /** After a test of one read, a smart cast lets Kotlin leave the other untested. */
  private boolean readOneProperty(AbstractInsnNode first, AbstractInsnNode second) {
    if (first instanceof FieldInsnNode a && second instanceof FieldInsnNode b) {
      return a.getOpcode() == b.getOpcode()
          && a.owner.equals(b.owner)
          && a.name.equals(b.name)
          && haveOneReceiver(a, b);
    }
    return first instanceof MethodInsnNode a
        && second instanceof MethodInsnNode b
        && (a.name + a.desc).matches("get\\w+\\(\\).*")
        && a.owner.equals(b.owner)
        && (a.name + a.desc).equals(b.name + b.desc)
        && haveOneReceiver(a, b);
  }

  /** A smart cast needs a receiver that is a variable, or a property of one. */
  private boolean haveOneReceiver(AbstractInsnNode first, AbstractInsnNode second) {
    if (first.getOpcode() == Opcodes.GETSTATIC || first.getOpcode() == Opcodes.INVOKESTATIC) {
      return true;
    }
    Set<AbstractInsnNode> a = origins.ofOperand(first, 0);
    Set<AbstractInsnNode> b = origins.ofOperand(second, 0);
    return a.equals(b)
        || (a.size() == 1
            && b.size() == 1
            && readOneProperty(a.iterator().next(), b.iterator().next()));
  }

  private boolean givesReadOnly(AbstractInsnNode maker) {
    return declarations
        .typeGivenBy(maker)
        .map(Parameter::className)
        .filter(READ_ONLY.asMatchPredicate())
        .isPresent();
  }

  /** An operand that only some of them can have made is another variable. */
  private List<Use> usesIn(List<AbstractInsnNode> code) {
    return code.stream()
        .flatMap(Use::of)
        .filter(
            use -> !makers.isEmpty() && origins.ofOperand(use.user, use.depth).containsAll(makers))
        .toList();
  }
}
