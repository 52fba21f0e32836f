package baton.compiler.runs;

import baton.compiler.application.KotlinSignatures.Parameter;
import baton.compiler.application.Method;
import baton.compiler.application.ValueClasses;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import baton.steps.upgrade.InferredType;
import baton.steps.upgrade.InferredType.Trait;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Infers whether a Kotlin variable may be null or read-only at a wait, and whether the code after
 * the wait relies on the opposite. What is unsure counts as neither, so that it refuses no deploy.
 */
final class VariableTraits {
  private static final String INTRINSICS = "kotlin/jvm/internal/Intrinsics";
  private static final Pattern READ_ONLY =
      Pattern.compile("kotlin/collections/(Collection|List|Set|Map)");
  private static final Pattern MUTATOR =
      Pattern.compile(
          "(java/util|kotlin/collections)/\\w+\\.((add|put|remove|retain)[A-Za-z]*|set|clear|sort|sortWith)");

  /** An instruction, and the depth of one of the operands that it takes. */
  private record Use(AbstractInsnNode user, int depth) {
    static Stream<Use> of(AbstractInsnNode user) {
      int count =
          switch (user.getOpcode()) {
            case Opcodes.IFNULL, Opcodes.IFNONNULL, Opcodes.INSTANCEOF, Opcodes.GETFIELD -> 1;
            default -> user instanceof MethodInsnNode call ? Instructions.operandCount(call) : 0;
          };
      return IntStream.range(0, count).mapToObj(depth -> new Use(user, depth));
    }

    boolean tests() {
      return user instanceof JumpInsnNode || user instanceof TypeInsnNode || asserts();
    }

    /** As {@code !!} does. */
    boolean asserts() {
      return user instanceof MethodInsnNode call
          && call.owner.equals(INTRINSICS)
          && call.name.equals("checkNotNull");
    }

    boolean dereferences() {
      return user instanceof MethodInsnNode call
          ? depth == Type.getArgumentCount(call.desc)
          : user instanceof FieldInsnNode;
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
  private final List<AbstractInsnNode> earlierCode;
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
    earlierCode = code.subList(0, code.indexOf(wait));
    laterUses = usesOf(makers, code.subList(earlierCode.size(), code.size())).toList();
  }

  InferredType addedTo(InferredType type) {
    List<Trait> mayBe = new ArrayList<>();
    List<Trait> mustNotBe = new ArrayList<>();
    if (laterUses.stream().anyMatch(this::needsAValue)
        && laterUses.stream().noneMatch(Use::tests)) {
      mustNotBe.add(Trait.NULL);
    } else if (makers.stream().anyMatch(this::mayGiveNull)
        && laterUses.stream().noneMatch(Use::asserts)) {
      mayBe.add(Trait.NULL);
    }
    if (laterUses.stream().anyMatch(Use::mutates)) {
      mustNotBe.add(Trait.READ_ONLY);
    } else if (makers.stream().anyMatch(this::givesReadOnly)) {
      mayBe.add(Trait.READ_ONLY);
    }
    return new InferredType(type.names(), type.isDeclared(), type.arguments(), mayBe, mustNotBe);
  }

  private boolean needsAValue(Use use) {
    return use.dereferences()
        || (use.user instanceof MethodInsnNode call && declarations.refusesNull(call, use.depth));
  }

  private boolean mayGiveNull(AbstractInsnNode maker) {
    return (maker.getOpcode() == Opcodes.ACONST_NULL
            || declarations.typeGivenBy(maker).filter(Parameter::isNullable).isPresent())
        && Stream.concat(
                Stream.of(maker), earlierCode.stream().filter(each -> readOneProperty(each, maker)))
            .flatMap(each -> usesOf(Set.of(each), earlierCode))
            .noneMatch(Use::tests);
  }

  /** After a test of one read, a smart cast lets Kotlin leave the other untested. */
  private static boolean readOneProperty(AbstractInsnNode first, AbstractInsnNode second) {
    if (first instanceof FieldInsnNode a && second instanceof FieldInsnNode b) {
      return a.owner.equals(b.owner) && a.name.equals(b.name) && haveOneReceiver(a, b);
    }
    return first instanceof MethodInsnNode a
        && second instanceof MethodInsnNode b
        && (a.name + a.desc).matches("get\\w+\\(\\).*")
        && a.owner.equals(b.owner)
        && a.name.equals(b.name)
        && haveOneReceiver(a, b);
  }

  /** A smart cast needs a receiver that is a variable, or a property of one. */
  private static boolean haveOneReceiver(AbstractInsnNode first, AbstractInsnNode second) {
    if (first.getOpcode() == Opcodes.GETSTATIC || first.getOpcode() == Opcodes.INVOKESTATIC) {
      return true;
    }
    return first.getPrevious() instanceof VarInsnNode a
            && second.getPrevious() instanceof VarInsnNode b
        ? a.var == b.var
        : readOneProperty(first.getPrevious(), second.getPrevious());
  }

  private boolean givesReadOnly(AbstractInsnNode maker) {
    return declarations
        .typeGivenBy(maker)
        .map(Parameter::className)
        .filter(READ_ONLY.asMatchPredicate())
        .isPresent();
  }

  /** An operand that only some of them can have made is another variable. */
  private Stream<Use> usesOf(Set<AbstractInsnNode> made, List<AbstractInsnNode> code) {
    return code.stream()
        .flatMap(Use::of)
        .filter(use -> !made.isEmpty() && origins.ofOperand(use.user, use.depth).containsAll(made));
  }
}
