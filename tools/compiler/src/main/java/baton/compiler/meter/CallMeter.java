package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.MemberTable;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import baton.compiler.meter.Cost.Term;
import baton.compiler.meter.MeteredInstruction.Scratch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Charges for calls into the JDK as prices.txt and costs.txt say, and for what javac leaves to the
 * JDK.
 */
final class CallMeter {
  private static final MemberTable<Cost> COSTS =
      new MemberTable<>(CallMeter.class, "costs.txt", Cost::parse);
  private static final MemberTable<Price> PRICES =
      new MemberTable<>(CallMeter.class, "prices.txt", Price::parse);
  private static final Charge TURNS = Charge.named("JdkLoops.turns", 1);
  private static final Charge SIZED = Charge.named("JdkLoops.sized", 1);
  private static final Pattern HAS_SIZE =
      Pattern.compile("java/(lang/CharSequence|util/(Collection|Map)|net/URI)");
  private static final Cost STREAM_SOURCE = Cost.parse("result=MeteredStreams.source(result)");
  private static final Cost FREE = Cost.parse("");
  private static final Cost WATCHED = Cost.parse("IdentitySearches.searched(this,0)");
  private static final Charge LINK = Charge.named("Chains.link", 2);
  private static final Charge PRINTED = Charge.named("Nesting.printed", 1);
  private static final Charge DEEP = Charge.named("Nesting.deep", 1);
  private static final Charge DEEP_ELEMENTS = Charge.named("Nesting.deepElements", 1);
  private static final Charge ORDER = Charge.named("Caseless.order", 1);
  private static final Type COMPARATOR = Type.getObjectType("java/util/Comparator");

  /**
   * The methods that use a comparator and never store it. The stand-ins charge for the others. A
   * list's {@code sort} is among those, since a list of the application's may keep its order.
   */
  private static final Pattern COMPARES =
      Pattern.compile("java/util/Arrays\\..*|.*\\.(compare|binarySearch|sorted|(min|max)(By)?)");

  private static final String STREAM = "java/util/stream/BaseStream";

  /**
   * The types that the JDK builds into chains, such as streams and composed functions. Using one
   * puts a frame on the stack for each link, so their length is tracked.
   */
  private static final Pattern LINKS =
      Pattern.compile(
          "java/util/(function/.*|Iterator|Spliterator|Enumeration|stream/(BaseStream|Collector|Gatherer))");

  /** Up to this many strings are joined first and paid for afterwards, which is cheaper. */
  private static final int FEW_STRINGS = 6;

  private final Application application;
  private final Hierarchy hierarchy;
  private final boolean watchesTables;
  private final Map<String, Optional<Cost>> known = new HashMap<>();

  CallMeter(Application application) {
    this.application = application;
    this.hierarchy = application.hierarchy();
    this.watchesTables = JdkTables.mayBeSearched(application);
  }

  void meter(MeteredInstruction site, MethodInsnNode call) {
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
    if (found.get().turns() > 0) {
      site.before(new Code().push(found.get().turns()).op(I2L).instructions());
      site.before(TURNS.call());
    }
    ChargeWriter.write(site, receiver, call.desc, terms);
    if (found.get().instead() != null) {
      call.desc = "(" + receiver.getDescriptor() + call.desc.substring(1);
      call.owner = found.get().instead();
      call.itf = false;
      call.setOpcode(INVOKESTATIC);
    }
  }

  void meter(MeteredInstruction site, InvokeDynamicInsnNode call) {
    switch (call.bsm.getOwner()) {
      case "java/lang/invoke/StringConcatFactory" -> concatenation(site, call);
      case "java/lang/runtime/ObjectMethods" -> recordMethod(site, call);
      default -> {}
    }
  }

  /**
   * Inside a {@code hashCode} method, hashing an object that has no hash of its own is allowed. The
   * result serves hash tables, whose order does not depend on it, so nothing shows.
   */
  private static Term forTable(Term term) {
    return switch (term.charge().method().getName()) {
      case "hashed" -> new Term(null, DEEP, term.operands());
      case "hashedElements", "deeplyHashedElements" ->
          new Term(null, DEEP_ELEMENTS, term.operands());
      default -> term;
    };
  }

  private Optional<Cost> costOf(MethodInsnNode call) {
    Method target = hierarchy.resolve(call);
    if (target == null
        || application.contains(target.owner().name)
        || (target.owner().name.startsWith("baton/") && !call.owner.equals("baton/IndexKeys"))) {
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
    terms.addAll(
        COMPARES.matcher(call.owner + "." + call.name).matches() ? ordersOf(call) : List.of());
    terms.addAll(isLink(result) ? linksOf(call) : List.of());
    terms.addAll(
        watchesTables && JdkTables.isLookup(call, hierarchy) ? WATCHED.terms() : List.of());
    Price price =
        PRICES.find(hierarchy.supertypes(target.owner().name), call.name, call.desc).orElseThrow();
    terms.addAll(0, price.isSized() ? sizesOf(call) : List.of());
    return terms.isEmpty() && listed.instead() == null && price.turns() == 0
        ? Optional.empty()
        : Optional.of(new Cost(listed.instead(), price.turns(), terms));
  }

  private List<Term> sizesOf(MethodInsnNode call) {
    List<String> operands = operandsOf(call, this::hasSize);
    if (hasSize(Type.getReturnType(call.desc))) {
      operands.add(Cost.RESULT);
    }
    return operands.stream().map(operand -> new Term(null, SIZED, List.of(operand))).toList();
  }

  private boolean hasSize(Type type) {
    return type.getSort() == Type.ARRAY || isSubtype(type, HAS_SIZE);
  }

  private static List<Term> ordersOf(MethodInsnNode call) {
    return operandsOf(call, COMPARATOR::equals).stream()
        .map(order -> new Term(order, ORDER, List.of(order)))
        .toList();
  }

  private List<Term> linksOf(MethodInsnNode call) {
    return operandsOf(call, this::isLink).stream()
        .map(part -> new Term(null, LINK, List.of(Cost.RESULT, part)))
        .toList();
  }

  private static List<String> operandsOf(MethodInsnNode call, Predicate<Type> isWanted) {
    List<String> parts = new ArrayList<>();
    if (call.getOpcode() != INVOKESTATIC && isWanted.test(Type.getObjectType(call.owner))) {
      parts.add(Cost.THIS);
    }
    Type[] arguments = Type.getArgumentTypes(call.desc);
    IntStream.range(0, arguments.length)
        .filter(index -> isWanted.test(arguments[index]))
        .forEach(index -> parts.add(String.valueOf(index)));
    return parts;
  }

  private boolean isLink(Type type) {
    return isSubtype(type, LINKS);
  }

  private boolean isSubtype(Type type, Pattern supertypes) {
    return type.getSort() == Type.OBJECT
        && hierarchy.supertypes(type.getInternalName()).stream()
            .anyMatch(supertypes.asMatchPredicate());
  }

  private static void concatenation(MeteredInstruction site, InvokeDynamicInsnNode call) {
    Type[] parts = Type.getArgumentTypes(call.desc);
    boolean many = List.of(parts).stream().filter(Types::isReference).count() > FEW_STRINGS;
    StringBuilder cost = new StringBuilder("Allocation.made(result)");
    for (int index = 0; index < parts.length; index++) {
      if (!parts[index].equals(Code.STRING)) {
        cost.append(" Nesting.printed(").append(index).append(')');
      } else if (many) {
        cost.append(" Text.characters(").append(index).append(')');
      }
    }
    ChargeWriter.write(site, null, call.desc, Cost.parse(cost.toString()).terms());
  }

  private static void recordMethod(MeteredInstruction site, InvokeDynamicInsnNode call) {
    boolean prints = call.name.equals("toString");
    List<Scratch> operands = site.spill(List.of(Type.getArgumentTypes(call.desc)));
    for (Object argument : call.bsmArgs) {
      if (argument instanceof Handle field
          && Types.isReference(Type.getType(field.getDesc()))
          && (call.name.equals("equals") || !field.getDesc().equals(Code.STRING.getDescriptor()))) {
        site.before(operands.getFirst().load());
        site.before(
            new FieldInsnNode(GETFIELD, field.getOwner(), field.getName(), field.getDesc()));
        site.before((prints ? PRINTED : DEEP).call());
      }
    }
    site.reload(operands);
    if (prints) {
      ChargeWriter.write(site, null, call.desc, Cost.parse("Allocation.made(result)").terms());
    }
  }
}
