package baton.compiler.digests;

import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.ASTORE;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.PUTSTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.ReachingDefinitions;
import baton.compiler.code.Slot;
import baton.review.upgrade.IndexUse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.signature.SignatureWriter;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LocalVariableNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Recovers the {@code V} of each call of {@code Index.named}, which Java erases, so that a deploy
 * can see it change. It follows the index through the calling method, into its groups, ranges,
 * pages and values, and notes each type that is declared for them or that they are cast to.
 */
public final class FindIndexUses {
  private static final String INDEX = "baton/Index";
  private static final int MOST_NESTED_HELPERS = 4;

  /** The one type argument of each of these is the type of its values. */
  private static final String CONTAINER =
      "(?:baton/(?:Index|Index\\$Range|Page)|java/lang/Iterable|java/util/(?:Optional|Collection|List|Iterator|stream/Stream))";

  private static final Pattern CONTAINER_OF_A_CLASS =
      Pattern.compile("L" + CONTAINER + "<\\+?L([^<;]+)");

  /** The methods of a container that give one of its values, or another container of them. */
  private static final Set<String> GIVE_VALUES =
      Set.of(
          "of",
          "all",
          "between",
          "reversed",
          "find",
          "page",
          "take",
          "values",
          "get",
          "getFirst",
          "getLast",
          "orElse",
          "orElseGet",
          "orElseThrow",
          "filter",
          "iterator",
          "next",
          "stream",
          "toList");

  /** Those that pass its values to a function. */
  private static final Set<String> PASS_VALUES =
      Set.of("map", "flatMap", "mapToInt", "mapToLong", "filter", "ifPresent", "forEach");

  private final Hierarchy hierarchy;
  private final Method method;
  private final ReachingDefinitions origins;
  private final MethodFlow flow;
  private final Set<IndexUse> uses;

  /** For a helper, the texts that one call gives to its parameters, by their stand-ins. */
  private final Map<AbstractInsnNode, Set<String>> arguments = new HashMap<>();

  private final int helperDepth;

  private FindIndexUses(Hierarchy hierarchy, Method method, Set<IndexUse> uses, int helperDepth) {
    this.helperDepth = helperDepth;
    this.hierarchy = hierarchy;
    this.method = method;
    this.uses = uses;
    origins = new ReachingDefinitions(method, true);
    flow = new MethodFlow(method, hierarchy);
  }

  public static Set<IndexUse> of(Application application) {
    Set<IndexUse> uses = new LinkedHashSet<>();
    for (Method method : application.methods()) {
      if (Arrays.stream(method.node().instructions.toArray())
          .anyMatch(each -> namesAnIndex(each, application.hierarchy()))) {
        method
            .node()
            .instructions
            .forEach(new FindIndexUses(application.hierarchy(), method, uses, 0)::visit);
      }
    }
    return uses;
  }

  /** A helper counts as {@code Index.named} if it is generic, or only passes a name on to that. */
  private static boolean namesAnIndex(AbstractInsnNode instruction, Hierarchy hierarchy) {
    if (instruction instanceof MethodInsnNode call
        && !call.owner.equals(INDEX)
        && call.desc.endsWith(")L" + INDEX + ";")
        && hierarchy.resolve(call) instanceof Method helper) {
      return String.valueOf(helper.node().signature).contains(")L" + INDEX + "<T")
          || Instructions.calls(helper.node()).stream()
              .filter(FindIndexUses::isIndexNamed)
              .anyMatch(named -> takesAParameter(named, helper));
    }
    return isIndexNamed(instruction);
  }

  private static boolean takesAParameter(MethodInsnNode call, Method caller) {
    ReachingDefinitions origins = new ReachingDefinitions(caller, true);
    return origins.parameters().values().containsAll(origins.ofOperand(call, 0));
  }

  private static boolean isIndexNamed(AbstractInsnNode instruction) {
    return instruction instanceof MethodInsnNode call
        && call.owner.equals(INDEX)
        && call.name.equals("named");
  }

  private void visit(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    switch (instruction) {
      case MethodInsnNode call -> visitCall(call);
      case TypeInsnNode cast when opcode == CHECKCAST && !cast.desc.matches(CONTAINER) ->
          note(cast, 0, cast.desc, true);
      // The review itself reads the whole type of a static index.
      case FieldInsnNode put when opcode == PUTSTATIC && put.desc.equals("L" + INDEX + ";") -> {}
      case FieldInsnNode put
          when (opcode == PUTFIELD || opcode == PUTSTATIC)
              && hierarchy.resolve(put) instanceof Field field ->
          noteDeclared(put, 0, field.node().signature);
      case VarInsnNode store when opcode == ASTORE -> visitStore(store);
      case AbstractInsnNode end when opcode == ARETURN && method.node().signature != null ->
          noteDeclared(end, 0, partsOf(method.node().signature).getLast());
      default -> {}
    }
  }

  private void visitStore(VarInsnNode store) {
    for (LocalVariableNode local :
        Objects.requireNonNullElse(method.node().localVariables, List.<LocalVariableNode>of())) {
      if (local.index == store.var && local.start.equals(store.getNext())) {
        noteDeclared(store, 0, local.signature);
      }
    }
  }

  private void visitCall(MethodInsnNode call) {
    int count = Type.getArgumentCount(call.desc);
    if (call.owner.equals(INDEX) && call.name.matches("put|add")) {
      if (!indexesIn(call, count).isEmpty()
          && flow.operand(call, 0) instanceof Slot value
          && !value.isNull()) {
        note(call, count, value.type().getInternalName(), false);
      }
    } else if (isOfAContainer(call, PASS_VALUES)) {
      for (AbstractInsnNode function : origins.ofOperand(call, 0)) {
        if (function instanceof InvokeDynamicInsnNode lambda
            && lambda.bsm.getName().equals("metafactory")) {
          note(
              call,
              count,
              ((Type) lambda.bsmArgs[2]).getArgumentTypes()[0].getInternalName(),
              true);
        }
      }
    } else if (hierarchy.resolve(call) instanceof Method callee
        && callee.node().signature != null) {
      List<String> lastFirst = partsOf(callee.node().signature).reversed();
      for (int depth = 0; depth + 1 < lastFirst.size(); depth++) {
        noteDeclared(call, depth, lastFirst.get(depth + 1));
      }
    }
  }

  private static boolean isOfAContainer(MethodInsnNode call, Set<String> names) {
    return call.getOpcode() != INVOKESTATIC
        && names.contains(call.name)
        && call.owner.matches(CONTAINER);
  }

  /** The signatures of a method's parameters, and then that of its result. */
  private static List<String> partsOf(String signature) {
    List<SignatureWriter> parts = new ArrayList<>();
    new SignatureReader(signature)
        .accept(
            new SignatureVisitor(ASM9) {
              @Override
              public SignatureVisitor visitParameterType() {
                parts.add(new SignatureWriter());
                return parts.getLast();
              }

              @Override
              public SignatureVisitor visitReturnType() {
                return visitParameterType();
              }
            });
    return parts.stream().map(SignatureWriter::toString).toList();
  }

  private void noteDeclared(AbstractInsnNode user, int depth, String signature) {
    Matcher container = CONTAINER_OF_A_CLASS.matcher(Objects.requireNonNullElse(signature, ""));
    if (container.lookingAt()) {
      note(user, depth, container.group(1), true);
    }
  }

  private void note(AbstractInsnNode user, int depth, String type, boolean isRead) {
    if (!type.equals("java/lang/Object")) {
      indexesIn(user, depth)
          .forEach(index -> uses.add(new IndexUse(index, type.replace('/', '.'), isRead)));
    }
  }

  /** The names of the indexes that an operand may have come from. */
  private Set<String> indexesIn(AbstractInsnNode user, int depth) {
    Set<String> names = new TreeSet<>();
    Set<AbstractInsnNode> seen = new HashSet<>();
    Deque<AbstractInsnNode> open = new ArrayDeque<>(origins.ofOperand(user, depth));
    while (!open.isEmpty()) {
      if (!(open.remove() instanceof MethodInsnNode call) || !seen.add(call)) {
        continue;
      } else if (isIndexNamed(call)) {
        names.addAll(textsIn(call, 0));
      } else if (namesAnIndex(call, hierarchy)) {
        names.addAll(indexesReturnedBy(call));
      } else if (isOfAContainer(call, GIVE_VALUES)) {
        open.addAll(origins.ofOperand(call, Type.getArgumentCount(call.desc)));
      }
    }
    return names;
  }

  private Set<String> indexesReturnedBy(MethodInsnNode call) {
    Set<String> names = new TreeSet<>();
    if (helperDepth == MOST_NESTED_HELPERS) {
      return names;
    }
    Method helper = hierarchy.resolve(call);
    FindIndexUses inside = new FindIndexUses(hierarchy, helper, uses, helperDepth + 1);
    Type[] parameters = Type.getArgumentTypes(call.desc);
    List<String> given = new ArrayList<>();
    for (int i = 0; i < parameters.length; i++) {
      int slot = (helper.isStatic() ? 0 : 1) + Code.slotOf(parameters, i);
      Set<String> texts = textsIn(call, parameters.length - 1 - i);
      inside.arguments.put(inside.origins.parameters().get(slot), texts);
      given.addAll(texts);
    }
    for (AbstractInsnNode end : helper.node().instructions) {
      if (end.getOpcode() == ARETURN) {
        names.addAll(inside.indexesIn(end, 0));
      }
    }
    // Whatever a helper makes of some texts, it makes the same of them in the next version.
    Set<String> constants = constantsGivenTo(call);
    if (names.isEmpty() && !given.isEmpty()) {
      helper.node().instructions.forEach(each -> constantOf(each).ifPresent(constants::add));
      return Set.of(marked(String.join("*", given), constants));
    }
    return names.stream()
        .map(name -> name.contains("*") ? marked(name, constants) : name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Any constant that a name does not show may be in its unknown part, so it tells two apart. */
  private static String marked(String name, Set<String> constants) {
    List<String> hidden = constants.stream().filter(each -> !name.contains(each)).toList();
    return hidden.isEmpty() ? name : name + " " + hidden;
  }

  private Set<String> constantsGivenTo(MethodInsnNode call) {
    Set<String> constants = new TreeSet<>();
    for (int depth = 0; depth < Instructions.operandCount(call); depth++) {
      origins.ofOperand(call, depth).forEach(each -> constantOf(each).ifPresent(constants::add));
    }
    return constants;
  }

  private static Optional<String> constantOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case FieldInsnNode read when read.getOpcode() == GETSTATIC -> Optional.of(read.name);
      case InvokeDynamicInsnNode joined when joined.name.equals("makeConcatWithConstants") ->
          Optional.of(((String) joined.bsmArgs[0]).replace('\1', '*'));
      default -> Instructions.literalOf(instruction).map(Object::toString);
    };
  }

  /** What an operand may be, with {@code *} for each part that is not known. */
  private Set<String> textsIn(AbstractInsnNode user, int depth) {
    Set<String> texts = new TreeSet<>();
    for (AbstractInsnNode origin : origins.ofOperand(user, depth)) {
      switch (origin) {
        case LdcInsnNode constant when constant.cst instanceof String text -> texts.add(text);
        case InvokeDynamicInsnNode joined when joined.name.equals("makeConcatWithConstants") ->
            texts.add(textOf(joined));
        default -> texts.addAll(arguments.getOrDefault(origin, Set.of()));
      }
    }
    return texts;
  }

  private String textOf(InvokeDynamicInsnNode joined) {
    String text = (String) joined.bsmArgs[0];
    for (int depth = Type.getArgumentCount(joined.desc) - 1; depth >= 0; depth--) {
      List<String> parts =
          origins.ofOperand(joined, depth).stream()
              .flatMap(origin -> arguments.getOrDefault(origin, Set.of("*")).stream())
              .toList();
      text =
          text.replaceFirst(
              "\1", Matcher.quoteReplacement(parts.size() == 1 ? parts.getFirst() : "*"));
    }
    return text;
  }
}
