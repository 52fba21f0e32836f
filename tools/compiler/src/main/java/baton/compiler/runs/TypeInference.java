package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETSTATIC;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import java.lang.classfile.MethodSignature;
import java.lang.classfile.Signature;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Infers the generic types of one method's values, from the signatures of what makes them. Where
 * those leave an argument open, as for a new list, it goes by what the method puts in.
 */
final class TypeInference {
  final ReachingDefinitions origins;
  private final Hierarchy hierarchy;
  private final Method method;
  private final Map<AppliedType, AppliedType> variables;
  private final Map<AbstractInsnNode, AppliedType> types = new HashMap<>();
  private final Map<AbstractInsnNode, AppliedType> beforeNarrowing = new HashMap<>();

  private TypeInference(
      Hierarchy hierarchy, Method method, Map<AppliedType, AppliedType> variables) {
    this.hierarchy = hierarchy;
    this.method = method;
    this.variables = variables;
    origins = new ReachingDefinitions(method, true);
  }

  /** For a {@code run()}, as that concrete class has it. */
  static TypeInference of(Method run, String concrete, Hierarchy hierarchy) {
    AppliedType self = AppliedType.inside(concrete, hierarchy).with(Map.of());
    TypeInference inference =
        new TypeInference(hierarchy, run, self.bindingsOf(run.owner().name, hierarchy));
    inference.types.put(inference.origins.parameters().get(0), self);
    return inference;
  }

  /** For any method, with the types that it declares for its parameters. */
  static TypeInference of(Method method, Hierarchy hierarchy) {
    TypeInference inference = new TypeInference(hierarchy, method, Map.of());
    Type[] erased = Type.getArgumentTypes(method.node().desc);
    List<AppliedType> declared = parametersOf(method);
    // A signature leaves out synthetic parameters.
    for (int i = 0; i < erased.length && erased.length == declared.size(); i++) {
      int slot = (method.isStatic() ? 0 : 1) + Code.slotOf(erased, i);
      inference.types.put(inference.origins.parameters().get(slot), declared.get(i).with(Map.of()));
    }
    return inference;
  }

  /** For the instance method that this one calls there. */
  TypeInference into(MethodInsnNode call, Method callee) {
    TypeInference inner = new TypeInference(hierarchy, callee, bindingsAt(call, callee));
    Type[] parameters = Type.getArgumentTypes(call.desc);
    inner.types.put(inner.origins.parameters().get(0), operand(call, parameters.length));
    for (int i = 0; i < parameters.length; i++) {
      inner.types.put(
          inner.origins.parameters().get(1 + Code.slotOf(parameters, i)),
          operand(call, parameters.length - 1 - i));
    }
    return inner;
  }

  /** Null unless the maker stands for a parameter. */
  Integer slotOfParameter(AbstractInsnNode maker) {
    return origins.parameters().entrySet().stream()
        .filter(each -> each.getValue() == maker)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(null);
  }

  boolean hasVariables() {
    return !variables.isEmpty();
  }

  /** A type that is written in this method. */
  AppliedType resolve(AppliedType written) {
    return written.with(variables);
  }

  AppliedType operand(AbstractInsnNode instruction, int depth) {
    return madeBy(origins.ofOperand(instruction, depth));
  }

  AppliedType madeBy(Set<AbstractInsnNode> makers) {
    return inOrder(makers).stream().map(this::madeBy).reduce(AppliedType.OPEN, AppliedType::or);
  }

  /** A cycle is cut where it is entered, so the order must be the same in every compilation. */
  List<AbstractInsnNode> inOrder(Set<AbstractInsnNode> makers) {
    List<AbstractInsnNode> code = List.of(method.node().instructions.toArray());
    return makers.stream().sorted(Comparator.comparingInt(code::indexOf)).toList();
  }

  AppliedType madeBy(AbstractInsnNode maker) {
    if (types.putIfAbsent(maker, AppliedType.OPEN) == null) {
      AppliedType declared = declaredBy(maker);
      AppliedType type = declared;
      if (isCastByKotlin(maker)
          && declared.arguments().stream().anyMatch(each -> !each.equals(AppliedType.OPEN))) {
        type = AppliedType.MIXED;
      } else if (isNarrowed(maker, declared)) {
        beforeNarrowing.put(maker, declared);
        type = AppliedType.MIXED;
      }
      types.put(maker, type);
      if (maker.getOpcode() == ANEWARRAY || type.arguments().contains(AppliedType.OPEN)) {
        types.put(maker, withContents(type, maker));
      }
    }
    return types.get(maker);
  }

  /** The value as one of its supertypes, whose arguments no test for a subclass changes. */
  AppliedType madeAs(String supertype, AbstractInsnNode maker) {
    AppliedType type = madeBy(maker);
    return beforeNarrowing.getOrDefault(maker, type).as(supertype, hierarchy);
  }

  /** A cast to other type arguments leaves only the message of its check for null. */
  private boolean isCastByKotlin(AbstractInsnNode maker) {
    return Instructions.of(method.node(), LdcInsnNode.class).stream()
        .filter(message -> message.cst.toString().startsWith("null cannot be cast to"))
        .anyMatch(message -> origins.ofOperand(message, 0).contains(maker));
  }

  /** A value that is tested for a subclass, or cast to one, may go on as either class. */
  private boolean isNarrowed(AbstractInsnNode maker, AppliedType type) {
    return Instructions.of(method.node(), TypeInsnNode.class).stream()
        .filter(test -> test.getOpcode() == INSTANCEOF || test.getOpcode() == CHECKCAST)
        .filter(test -> origins.ofOperand(test, 0).contains(maker))
        .anyMatch(
            test -> !test.desc.equals(type.name()) && hierarchy.isSubtype(test.desc, type.name()));
  }

  private AppliedType declaredBy(AbstractInsnNode maker) {
    return switch (maker) {
      case MethodInsnNode call when hierarchy.resolve(call) instanceof Method callee ->
          AppliedType.of(signatureOf(callee).result()).with(bindingsAt(call, callee));
      case FieldInsnNode read when hierarchy.resolve(read) instanceof Field field ->
          typeOf(field)
              .with(
                  read.getOpcode() == GETSTATIC
                      ? Map.of()
                      : operand(read, 0).bindingsOf(field.owner().name, hierarchy));
      case TypeInsnNode made when made.getOpcode() == NEW -> bare(made.desc);
      case TypeInsnNode made when made.getOpcode() == ANEWARRAY -> bare(made.desc).array();
      case LdcInsnNode text when text.cst instanceof String -> bare(Code.STRING.getInternalName());
      case InvokeDynamicInsnNode site -> typeOf(site);
      default ->
          maker.getOpcode() == AALOAD
              ? operand(maker, 1).arguments().stream().findFirst().orElse(AppliedType.OPEN)
              : AppliedType.OPEN;
    };
  }

  private AppliedType bare(String className) {
    return AppliedType.inside(className, hierarchy).with(Map.of()).ofAValue();
  }

  /** Fills in the open arguments from what the method stores in the value, or passes to it. */
  private AppliedType withContents(AppliedType type, AbstractInsnNode maker) {
    AppliedType element = AppliedType.variable("element");
    AppliedType generic =
        maker.getOpcode() == ANEWARRAY
            ? element.array()
            : AppliedType.inside(type.name(), hierarchy);
    Map<AppliedType, AppliedType> found = new HashMap<>();
    for (AbstractInsnNode use : method.node().instructions) {
      if (use instanceof MethodInsnNode call
          && call.getOpcode() != INVOKESTATIC
          && origins.ofOperand(call, Type.getArgumentCount(call.desc)).contains(maker)
          && hierarchy.resolve(call) instanceof Method callee) {
        Map<AppliedType, AppliedType> own = generic.bindingsOf(callee.owner().name, hierarchy);
        bindArguments(
            call, parametersOf(callee).stream().map(each -> each.with(own)).toList(), found);
        if (call.name.matches("(add|put)All")) {
          // Those take a collection of any narrower type, so it does not declare the value's own.
          found.replaceAll((_, added) -> added.ofAValue());
        }
      } else if (use.getOpcode() == AASTORE && origins.ofOperand(use, 2).contains(maker)) {
        bindArguments(use, List.of(element), found);
      } else if (use.getOpcode() == PUTFIELD
          && origins.ofOperand(use, 1).contains(maker)
          && hierarchy.resolve((FieldInsnNode) use) instanceof Field field) {
        bindArguments(
            use,
            List.of(typeOf(field).with(generic.bindingsOf(field.owner().name, hierarchy))),
            found);
      }
    }
    AppliedType added = generic.with(found).or(generic.with(addedByHelpers(generic, maker)));
    return type.completedBy(addedByLambdas(type, maker).reduce(added, AppliedType::or))
        .completedBy(generic.with(declaredByCallees(generic, maker)));
  }

  /** What generic methods may put in the value, by the other arguments that they are given. */
  private Map<AppliedType, AppliedType> addedByHelpers(
      AppliedType generic, AbstractInsnNode maker) {
    Map<AppliedType, AppliedType> found = new HashMap<>();
    for (Argument argument : argumentsMadeBy(maker)) {
      // Nothing can be put in a "? extends E", and an E can be put in a "? super E".
      if (argument.signature.contains("<") && !argument.signature.matches(".*[+*].*")) {
        AppliedType taken =
            AppliedType.of(Signature.parseFrom(argument.signature.replace("-", "")));
        if (taken.hasVariables()) {
          generic
              .as(taken.name(), hierarchy)
              .bind(taken.with(bindingsAt(argument.call, argument.callee)), found, hierarchy);
        }
      }
    }
    found.replaceAll((_, type) -> type.ofAValue());
    return found;
  }

  /** The type as each lambda that captures the value fills it in. */
  private Stream<AppliedType> addedByLambdas(AppliedType type, AbstractInsnNode maker) {
    Stream.Builder<AppliedType> filled = Stream.builder();
    for (InvokeDynamicInsnNode site : Instructions.of(method.node(), InvokeDynamicInsnNode.class)) {
      Type[] captures = Type.getArgumentTypes(site.desc);
      for (int i = 0; i < captures.length; i++) {
        if (isLambda(site)
            && origins.ofOperand(site, captures.length - 1 - i).contains(maker)
            && site.bsmArgs[1] instanceof Handle target
            && hierarchy.resolve(
                    new MethodInsnNode(
                        INVOKESTATIC, target.getOwner(), target.getName(), target.getDesc()))
                instanceof Method body
            && body.node().name.contains("lambda$")) {
          TypeInference inside = of(body, hierarchy);
          filled.add(
              inside.withContents(type, inside.origins.parameters().get(Code.slotOf(captures, i))));
        }
      }
    }
    return filled.build();
  }

  private static boolean isLambda(InvokeDynamicInsnNode site) {
    return site.bsm.getName().equals("metafactory");
  }

  /** The last argument of one of Kotlin's function types is its result. */
  private AppliedType typeOf(InvokeDynamicInsnNode site) {
    String name = Type.getReturnType(site.desc).getInternalName();
    AppliedType function = AppliedType.inside(name, hierarchy);
    if (isLambda(site)
        && name.startsWith("kotlin/jvm/functions/")
        && function.hasVariables()
        && ((Type) site.bsmArgs[2]).getReturnType() instanceof Type result
        && result.getSort() == Type.OBJECT
        && !result.equals(Code.OBJECT)) {
      return function
          .with(Map.of(function.arguments().getLast(), bare(result.getInternalName())))
          .ofAValue();
    }
    return bare(name);
  }

  /** The value as a call's argument, with the signature of its parameter. */
  private record Argument(MethodInsnNode call, Method callee, String signature) {}

  private List<Argument> argumentsMadeBy(AbstractInsnNode maker) {
    List<Argument> arguments = new ArrayList<>();
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      if (hierarchy.resolve(call) instanceof Method callee) {
        List<Signature> lastFirst = signatureOf(callee).arguments().reversed();
        for (int depth = 0; depth < lastFirst.size(); depth++) {
          if (origins.ofOperand(call, depth).contains(maker)) {
            arguments.add(new Argument(call, callee, lastFirst.get(depth).signatureString()));
          }
        }
      }
    }
    return arguments;
  }

  /** What the methods that are given the value declare of it. A wildcard would say too little. */
  private Map<AppliedType, AppliedType> declaredByCallees(
      AppliedType generic, AbstractInsnNode maker) {
    Map<AppliedType, AppliedType> found = new HashMap<>();
    for (Argument argument : argumentsMadeBy(maker)) {
      AppliedType declared = AppliedType.of(Signature.parseFrom(argument.signature));
      if (!declared.hasVariables() && !argument.signature.matches(".*[-+*].*")) {
        generic.as(declared.name(), hierarchy).bind(declared, found, hierarchy);
      }
    }
    return found;
  }

  /** Of the callee's own variables, and of its class's. */
  private Map<AppliedType, AppliedType> bindingsAt(MethodInsnNode call, Method callee) {
    Map<AppliedType, AppliedType> bindings =
        call.getOpcode() == INVOKESTATIC
            ? new HashMap<>()
            : operand(call, Type.getArgumentCount(call.desc))
                .bindingsOf(callee.owner().name, hierarchy);
    Map<AppliedType, AppliedType> passed = new HashMap<>();
    bindArguments(call, parametersOf(callee), passed);
    for (Signature.TypeParam own : signatureOf(callee).typeParameters()) {
      AppliedType variable = AppliedType.variable(own.identifier());
      bindings.put(variable, variable.with(passed));
    }
    return bindings;
  }

  private void bindArguments(
      AbstractInsnNode use, List<AppliedType> parameters, Map<AppliedType, AppliedType> bindings) {
    for (int i = 0; i < parameters.size(); i++) {
      if (parameters.get(i).hasVariables()) {
        parameters
            .get(i)
            .bind(operand(use, parameters.size() - 1 - i).ofAValue(), bindings, hierarchy);
      }
    }
  }

  private static List<AppliedType> parametersOf(Method method) {
    return signatureOf(method).arguments().stream().map(AppliedType::of).toList();
  }

  private static MethodSignature signatureOf(Method method) {
    return MethodSignature.parseFrom(
        Objects.requireNonNullElse(method.node().signature, method.node().desc));
  }

  private static AppliedType typeOf(Field field) {
    return AppliedType.of(
        Signature.parseFrom(Objects.requireNonNullElse(field.node().signature, field.node().desc)));
  }
}
