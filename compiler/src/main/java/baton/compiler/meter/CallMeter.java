package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.MemberTable;
import baton.compiler.application.Method;
import baton.compiler.meter.Cost.Term;
import baton.compiler.meter.Site.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/** Charges for calls into the JDK as costs.txt says, and for what javac leaves to the JDK. */
final class CallMeter {
  private static final MemberTable<Cost> COSTS =
      new MemberTable<>(CallMeter.class, "costs.txt", Cost::parse);
  private static final Cost STREAM_SOURCE = Cost.parse("result=MeteredStreams.source(result)");
  private static final Cost FREE = Cost.parse("");
  private static final Charge LINK = Charge.named("Chains.link", 2);
  private static final Charge SIZE_BEFORE = Charge.named("Allocation.sizeBefore", 1);
  private static final Charge PRINTED = Charge.named("Nesting.printed", 1);
  private static final Charge DEEP = Charge.named("Nesting.deep", 1);
  private static final Charge DEEP_ELEMENTS = Charge.named("Nesting.deepElements", 1);
  private static final String STREAM = "java/util/stream/BaseStream";
  private static final Type STRING = Type.getType(String.class);

  /** The JDK makes these from one another, and using one then uses the other beneath it. */
  private static final Pattern LINKS =
      Pattern.compile(
          "java/util/(function/.*|Iterator|Spliterator|Enumeration|stream/(BaseStream|Collector|Gatherer))");

  /** Up to this many strings are joined first and paid for afterwards, which is cheaper. */
  private static final int FEW_STRINGS = 6;

  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<String, Optional<Cost>> known = new HashMap<>();

  CallMeter(Application application) {
    this.application = application;
    this.hierarchy = application.hierarchy();
  }

  void meter(Site site, MethodInsnNode call) {
    Optional<Cost> found =
        known.computeIfAbsent(call.owner + "." + call.name + call.desc, _ -> costOf(call));
    if (found.isEmpty()) {
      return;
    }
    boolean hasReceiver = call.getOpcode() != INVOKESTATIC && !call.name.equals("<init>");
    boolean isSuperCall = hasReceiver && call.getOpcode() == INVOKESPECIAL;
    Type receiver = hasReceiver ? Type.getObjectType(call.owner) : null;
    List<Term> terms =
        found.get().terms().stream()
            .filter(term -> !isSuperCall || term.replaces() == null)
            .map(term -> site.isInHashCode() ? forTable(term) : term)
            .toList();
    charge(site, receiver, call.desc, terms);
    if (found.get().instead() != null) {
      call.desc = "(" + receiver.getDescriptor() + call.desc.substring(1);
      call.owner = found.get().instead();
      call.setOpcode(INVOKESTATIC);
    }
  }

  void meter(Site site, InvokeDynamicInsnNode call) {
    switch (call.bsm.getOwner()) {
      case "java/lang/invoke/StringConcatFactory" -> concatenation(site, call);
      case "java/lang/runtime/ObjectMethods" -> recordMethod(site, call);
      default -> {}
    }
  }

  /** A hashCode method serves hash tables, which hide whatever stands in for an identity hash. */
  private static Term forTable(Term term) {
    return switch (term.charge().method().getName()) {
      case "hashed" -> new Term(null, DEEP, term.operands());
      case "hashedElements", "deeplyHashedElements" ->
          new Term(null, DEEP_ELEMENTS, term.operands());
      default -> term;
    };
  }

  private Optional<Cost> costOf(MethodInsnNode call) {
    Method target = hierarchy.resolveMethod(call.owner, call.name, call.desc);
    if (target == null
        || application.contains(target.owner().name)
        || target.owner().name.startsWith("baton/")) {
      return Optional.empty();
    }
    Type result = Type.getReturnType(call.desc);
    boolean isStreamSource =
        result.getSort() == Type.OBJECT
            && hierarchy.isSubtype(result.getInternalName(), STREAM)
            && (target.isStatic() || !hierarchy.isSubtype(call.owner, STREAM));
    Cost listed =
        COSTS
            .find(hierarchy.supertypes(call.owner), call.name, call.desc)
            .orElse(isStreamSource ? STREAM_SOURCE : FREE);
    List<Term> terms = new ArrayList<>(listed.terms());
    terms.addAll(isLink(result) ? linksOf(call) : List.of());
    return terms.isEmpty() && listed.instead() == null
        ? Optional.empty()
        : Optional.of(new Cost(listed.instead(), terms));
  }

  private List<Term> linksOf(MethodInsnNode call) {
    List<String> parts = new ArrayList<>();
    if (call.getOpcode() != INVOKESTATIC && isLink(Type.getObjectType(call.owner))) {
      parts.add(Cost.THIS);
    }
    Type[] arguments = Type.getArgumentTypes(call.desc);
    IntStream.range(0, arguments.length)
        .filter(index -> isLink(arguments[index]))
        .forEach(index -> parts.add(String.valueOf(index)));
    return parts.stream().map(part -> new Term(null, LINK, List.of(Cost.RESULT, part))).toList();
  }

  private boolean isLink(Type type) {
    return type.getSort() == Type.OBJECT
        && hierarchy.supertypes(type.getInternalName()).stream().anyMatch(LINKS.asMatchPredicate());
  }

  private static void concatenation(Site site, InvokeDynamicInsnNode call) {
    Type[] parts = Type.getArgumentTypes(call.desc);
    boolean many = List.of(parts).stream().filter(CallMeter::isReference).count() > FEW_STRINGS;
    StringBuilder cost = new StringBuilder("Allocation.made(result)");
    for (int index = 0; index < parts.length; index++) {
      if (!parts[index].equals(STRING)) {
        cost.append(" Nesting.printed(").append(index).append(')');
      } else if (many) {
        cost.append(" Text.characters(").append(index).append(')');
      }
    }
    charge(site, null, call.desc, Cost.parse(cost.toString()).terms());
  }

  private static void recordMethod(Site site, InvokeDynamicInsnNode call) {
    boolean prints = call.name.equals("toString");
    List<Scratch> operands = site.spill(List.of(Type.getArgumentTypes(call.desc)));
    for (Object argument : call.bsmArgs) {
      if (argument instanceof Handle field
          && isReference(Type.getType(field.getDesc()))
          && !field.getDesc().equals(STRING.getDescriptor())) {
        site.before(operands.getFirst().load());
        site.before(
            new FieldInsnNode(GETFIELD, field.getOwner(), field.getName(), field.getDesc()));
        site.before((prints ? PRINTED : DEEP).call());
      }
    }
    site.reload(operands);
    if (prints) {
      charge(site, null, call.desc, Cost.parse("Allocation.made(result)").terms());
    }
  }

  /** {@code receiver} is null if the call has none that can be passed on. */
  private static void charge(Site site, Type receiver, String descriptor, List<Term> candidates) {
    Map<String, Type> stack = new LinkedHashMap<>();
    if (receiver != null) {
      stack.put(Cost.THIS, receiver);
    }
    Type[] arguments = Type.getArgumentTypes(descriptor);
    IntStream.range(0, arguments.length).forEach(i -> stack.put(String.valueOf(i), arguments[i]));
    Map<String, Type> types = new HashMap<>(stack);
    types.put(Cost.RESULT, Type.getReturnType(descriptor));
    types.put(Cost.SIZE, Type.LONG_TYPE);
    List<Term> terms = candidates.stream().filter(term -> applies(term, types)).toList();

    List<String> names = new ArrayList<>(stack.keySet());
    while (!names.isEmpty() && !uses(terms, names.getFirst())) {
      names.removeFirst();
    }
    List<Scratch> spilled = site.spill(names.stream().map(stack::get).toList());
    Map<String, Scratch> operands = new HashMap<>();
    IntStream.range(0, names.size()).forEach(i -> operands.put(names.get(i), spilled.get(i)));
    terms.stream().filter(term -> !term.runsAfter()).forEach(t -> site.before(emit(t, operands)));
    if (uses(terms, Cost.SIZE)) {
      operands.put(Cost.SIZE, site.scratch(Type.LONG_TYPE));
      site.before(operands.get(Cost.THIS).load());
      site.before(SIZE_BEFORE.call());
      site.before(operands.get(Cost.SIZE).store());
    }
    site.reload(spilled);
    site.after(afterwards(site, terms, operands, types.get(Cost.RESULT)));
  }

  private static InsnList afterwards(
      Site site, List<Term> terms, Map<String, Scratch> operands, Type resultType) {
    InsnList code = new InsnList();
    if (uses(terms, Cost.RESULT)) {
      operands.put(Cost.RESULT, site.scratch(resultType));
      code.add(operands.get(Cost.RESULT).store());
    }
    terms.stream().filter(Term::runsAfter).forEach(term -> code.add(emit(term, operands)));
    if (uses(terms, Cost.RESULT)) {
      code.add(operands.get(Cost.RESULT).load());
    }
    return code;
  }

  private static InsnList emit(Term term, Map<String, Scratch> operands) {
    InsnList code = new InsnList();
    for (String name : term.operands()) {
      code.add(operands.get(name).load());
      if (operands.get(name).type().equals(Type.INT_TYPE)) {
        code.add(new InsnNode(I2L));
      }
    }
    code.add(term.charge().call());
    if (term.replaces() != null) {
      Scratch replaced = operands.get(term.replaces());
      code.add(new TypeInsnNode(CHECKCAST, replaced.type().getInternalName()));
      code.add(replaced.store());
    }
    return code;
  }

  private static boolean uses(List<Term> terms, String operand) {
    return terms.stream().anyMatch(term -> term.operands().contains(operand));
  }

  private static boolean applies(Term term, Map<String, Type> types) {
    for (int index = 0; index < term.operands().size(); index++) {
      Type given = types.get(term.operands().get(index));
      boolean fits =
          given != null
              && (isReference(term.charge().operandTypes().get(index))
                  ? isReference(given)
                  : given.equals(Type.INT_TYPE) || given.equals(Type.LONG_TYPE));
      if (!fits) {
        return false;
      }
    }
    return true;
  }

  private static boolean isReference(Type type) {
    return type.getSort() == Type.OBJECT || type.getSort() == Type.ARRAY;
  }
}
