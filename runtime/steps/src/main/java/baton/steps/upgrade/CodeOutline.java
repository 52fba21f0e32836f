package baton.steps.upgrade;

import baton.abi.jar.JarLoader;
import baton.steps.upgrade.SortOrderDigests.Callback;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads the constants, operators, jumps, fields and calls of a lambda or an anonymous class from
 * its compiled code. It stands in for a {@link StoredCode.Body}, which the jars of 0.2.0 lack. It
 * leaves out most of what the compiler added, since that varies with the compiler's version and
 * with the rest of the application.
 */
final class CodeOutline {
  private static final Pattern ADDED_METHOD =
      Pattern.compile("baton.*|make|saveFields|writeFields|readFields|.*\\$(resume|arrive)[0-9]+");
  private static final Pattern BOOKKEEPING =
      Pattern.compile("baton/abi/(run|values|journal|meter)/.*");
  private static final Pattern NUMBERED = Pattern.compile(".*\\$[0-9]+");
  private static final Pattern FIXED_HASH_CODE =
      Pattern.compile("java/lang/(String|Long|Integer|Short|Byte|Character|Boolean|Double|Float)");
  private static final String EXECUTION = "baton/abi/run/Execution";
  private static final String BARRIERS = "baton/abi/values/Barriers";
  private static final String CONSTANT = "constant ";
  private static final String OF_THE_JDK = " of the JDK's ";
  private static final String VARIABLE = "variable ";

  private final Function<String, byte[]> entries;
  private final List<String> words = new ArrayList<>();
  private final Set<String> seen = new HashSet<>();

  /** Where in the words the last exception handler began. */
  private int handlerStart = Integer.MAX_VALUE;

  /** Whether any of the code that was read asks for a hash code. */
  private boolean hashes;

  /** The classes whose methods and constants are read too, where the code uses them. */
  private final List<Class<?>> followed;

  private CodeOutline(Function<String, byte[]> entries, List<Class<?>> followed) {
    this.entries = entries;
    this.followed = followed;
  }

  static boolean areSame(Class<?> type, Class<?> other) {
    return areSame(of(type), of(other));
  }

  /** Variables are compared only if both jars list which are the author's, as javac -g does. */
  static boolean areSame(List<String> own, List<String> others) {
    return own.stream().anyMatch(CodeOutline::isVariable)
            && others.stream().anyMatch(CodeOutline::isVariable)
        ? match(own, others)
        : match(withoutVariables(own), withoutVariables(others));
  }

  /** Only one compiler may have replaced a method of the JDK, and then its class is not known. */
  private static boolean match(List<String> own, List<String> others) {
    return own.size() == others.size()
        && IntStream.range(0, own.size())
            .allMatch(
                i ->
                    own.get(i).equals(others.get(i))
                        || own.get(i).startsWith(others.get(i) + OF_THE_JDK)
                        || others.get(i).startsWith(own.get(i) + OF_THE_JDK));
  }

  private static List<String> of(Class<?> type) {
    if (!(type.getClassLoader() instanceof JarLoader jar)) {
      return List.of();
    }
    CodeOutline outline = new CodeOutline(jar::entry, List.of());
    outline.addCodeOf(internalNameOf(type));
    return outline.words;
  }

  /** Of the class's part in a {@link Callback}, with all that it runs of those classes. */
  static List<String> ofCallback(Class<?> type, String method, List<Class<?>> classes) {
    if (!(type.getClassLoader() instanceof JarLoader jar)) {
      return List.of();
    }
    CodeOutline outline = new CodeOutline(jar::entry, classes);
    outline.addInherited(internalNameOf(type), name -> Callback.nameOf(name).equals(method));
    if (method.equals("hashCode")) { // A record's own is in a method that the compiler added.
      outline.addInherited(internalNameOf(type), "baton$hashCode"::equals);
    }
    return outline.words;
  }

  /** Whether a method of the class asks for a hash code, other than to compute its own. */
  static boolean asksForHashCodes(Class<?> type) {
    if (!(type.getClassLoader() instanceof JarLoader jar)) {
      return false;
    }
    CodeOutline outline = new CodeOutline(jar::entry, List.of());
    outline.addInherited(
        internalNameOf(type),
        name -> !name.contains("hashCode") && !ADDED_METHOD.matcher(name).matches());
    return outline.hashes;
  }

  /** Of each method through which the JDK can call those classes, with all that it runs. */
  static List<String> ofOverrides(List<Class<?>> types, List<Class<?>> classes) {
    if (types.isEmpty() || !(types.getFirst().getClassLoader() instanceof JarLoader jar)) {
      return List.of();
    }
    CodeOutline outline = new CodeOutline(jar::entry, classes);
    for (Class<?> type : types) {
      Set<String> names = jdkMethodsOf(type).collect(Collectors.toSet());
      outline.addInherited(internalNameOf(type), names::contains);
    }
    return outline.words;
  }

  private static Stream<String> jdkMethodsOf(Class<?> type) {
    return type.getName().startsWith("java.")
        ? Stream.of(type.getMethods()).map(Method::getName)
        : Stream.concat(Stream.ofNullable(type.getSuperclass()), Stream.of(type.getInterfaces()))
            .flatMap(CodeOutline::jdkMethodsOf);
  }

  private static String internalNameOf(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  /** Adds the methods of those names that the class declares or inherits. */
  private void addInherited(String className, Predicate<String> isWanted) {
    if (find(className) instanceof ClassModel type) {
      for (MethodModel method : type.methods()) {
        String name = method.methodName().stringValue();
        if (isWanted.test(name)) {
          addCodeOf(type, name, method.methodType().stringValue());
        }
      }
      Stream.concat(type.superclass().stream(), type.interfaces().stream())
          .forEach(supertype -> addInherited(supertype.asInternalName(), isWanted));
    }
  }

  /** Adds whatever a call of that class's method may run. */
  private void follow(String className, String method) {
    if (!followed.isEmpty() && seen.add(className + "#" + method)) {
      addInherited(className, method::equals);
      followed.stream()
          .filter(owner -> internalNameOf(owner).equals(className) && !method.startsWith("<"))
          .flatMap(owner -> followed.stream().filter(owner::isAssignableFrom))
          .map(CodeOutline::internalNameOf)
          .sorted()
          .forEach(subtype -> addInherited(subtype, method::equals));
    }
  }

  private static boolean isVariable(String word) {
    return word.startsWith(VARIABLE);
  }

  private static List<String> withoutVariables(List<String> words) {
    return words.stream().filter(word -> !isVariable(word)).toList();
  }

  /** Null unless the class is in the jar. */
  private ClassModel find(String name) {
    byte[] bytes = entries.apply(name + ".class");
    return bytes == null ? null : ClassFile.of().parse(bytes);
  }

  private void addCodeOf(String className) {
    if (seen.add(className) && find(className) instanceof ClassModel type) {
      for (MethodModel method : type.methods()) {
        String name = method.methodName().stringValue();
        if (!method.flags().has(AccessFlag.SYNTHETIC)
            && !name.contains("$")
            && !ADDED_METHOD.matcher(name).matches()
            && !isAddedToACollection(method)) {
          addCodeOf(type, name, method.methodType().stringValue());
        }
      }
    }
  }

  /**
   * Later compilers give a collection or an entry a {@code toString} or {@code hashCode} that only
   * stands for the inherited one. It has no other code, not even a charge for the call.
   */
  private static boolean isAddedToACollection(MethodModel method) {
    List<CodeElement> code =
        method.code().stream()
            .flatMap(CodeModel::elementStream)
            .filter(Instruction.class::isInstance)
            .toList();
    return code.size() == 3
        && code.get(1) instanceof InvokeInstruction call
        && call.owner().asInternalName().matches("baton/.*/(Printing|Hashes)");
  }

  /** The compiler may have moved a method's code to another, and left a gate in its place. */
  private void addCodeOf(ClassModel type, String name, String descriptor) {
    if (seen.add(type.thisClass().asInternalName() + "." + name + descriptor)) {
      Stream.of("$body$split", "$split$body", "$body", "$split", "")
          .flatMap(
              suffix ->
                  type.methods().stream().filter(m -> m.methodName().equalsString(name + suffix)))
          .filter(method -> method.methodType().equalsString(descriptor))
          .findFirst()
          .flatMap(MethodModel::code)
          .ifPresent(this::addCodeOf);
    }
  }

  private void addCodeOf(CodeModel code) {
    MethodModel method = code.parent().orElseThrow();
    int parameterSlots =
        method.methodTypeSymbol().parameterList().stream()
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum()
            + (method.flags().has(AccessFlag.STATIC) ? 0 : 1);
    Set<Integer> variables = variablesOf(code);
    Jumps jumps = new Jumps(code, addedTargetsOf(code));
    CodeElement previous = null;
    for (CodeElement element : code) {
      boolean isAdded = isOfSuspension(previous);
      boolean followsDiscard = previous instanceof Instruction last && last.opcode() == Opcode.POP2;
      switch (element) {
        case LabelTarget target -> {
          // The compiler adds returns too, but none just before the target of an author's jump.
          if (previous instanceof ReturnInstruction && jumps.isNamed(target.label())) {
            words.add("return");
          }
          words.addAll(jumps.wordsAt(target.label()));
        }
        case Instruction _ when isAdded -> {}
        case LoadInstruction load when load.slot() < parameterSlots ->
            addLoad("parameter " + load.slot(), previous);
        case LoadInstruction load when variables.contains(load.slot()) ->
            addLoad(VARIABLE + load.slot(), previous);
        case StoreInstruction store when variables.contains(store.slot()) ->
            words.add(VARIABLE + "set " + store.slot());
        case ConstantInstruction zero when zero.opcode() == Opcode.ICONST_0 && followsDiscard ->
            words.add("same"); // An == that the compiler knows to be false.
        case ConvertInstruction cast when cast.opcode() != Opcode.I2L ->
            words.add(cast.opcode().name());
        case ConstantInstruction constant when constant.constantValue() instanceof String text ->
            words.add(CONSTANT + '"' + text + '"');
        case ConstantInstruction constant -> words.add(CONSTANT + constant.constantValue());
        case OperatorInstruction operator -> words.add(operator.opcode().name());
        case IncrementInstruction increment -> {
          words.add("+" + increment.constant());
          if (variables.contains(increment.slot())) {
            words.add(VARIABLE + "set " + increment.slot());
          }
        }
        case BranchInstruction branch when jumps.isNamed(branch.target()) ->
            words.add(branch.opcode().name() + jumps.nameOf(branch.target()));
        case LookupSwitchInstruction lookup -> addCases(lookup.cases(), jumps);
        case TableSwitchInstruction table -> addCases(table.cases(), jumps);
        case NewObjectInstruction made -> addClass(made.className());
        case TypeCheckInstruction test when test.opcode() == Opcode.INSTANCEOF ->
            addClass(test.type());
        case FieldInstruction access -> addField(access);
        case InvokeInstruction call -> addCall(call);
        case InvokeDynamicInstruction call -> words.add(call.name() + " " + call.bootstrapArgs());
        case ThrowInstruction _ -> endHandler(previous);
        default -> {}
      }
      previous = element instanceof Instruction ? element : previous;
    }
  }

  /** Where the compiler's own branches lead: past a suspension, or past a handler that it added. */
  private static Set<Label> addedTargetsOf(CodeModel code) {
    Set<Label> targets = new HashSet<>();
    CodeElement previous = null;
    boolean followsHandler = false;
    for (CodeElement element : code) {
      if (element instanceof LabelTarget place && followsHandler) {
        targets.add(place.label());
      } else if (element instanceof BranchInstruction branch && isOfSuspension(previous)) {
        targets.add(branch.target());
      }
      if (element instanceof Instruction) {
        followsHandler = element instanceof ThrowInstruction && notesWriting(previous);
        previous = element;
      }
    }
    return targets;
  }

  /** The slots of those that the source declares. The compiler puts its own in higher ones. */
  private static Set<Integer> variablesOf(CodeModel code) {
    return code.elementStream()
        .filter(LocalVariable.class::isInstance)
        .map(variable -> ((LocalVariable) variable).slot())
        .collect(Collectors.toSet());
  }

  /** The compiler loads a parameter or a variable once more after each check that it adds. */
  private void addLoad(String word, CodeElement previous) {
    if (previous instanceof LoadInstruction || words.isEmpty() || !words.getLast().equals(word)) {
      words.add(word);
    }
  }

  private void addCases(List<SwitchCase> cases, Jumps jumps) {
    cases.forEach(each -> words.add("case " + each.caseValue() + jumps.nameOf(each.target())));
  }

  private void addClass(ClassEntry type) {
    String name = type.asInternalName();
    if (!NUMBERED.matcher(name).matches()) {
      words.add(name.startsWith("java/") || name.startsWith("baton/") ? simple(name) : name);
    } else if (!name.contains("$$") || name.contains("$$Lambda$")) {
      addCodeOf(name); // The others hold the variables of a suspended method.
    }
  }

  private void addMember(String word, ClassEntry owner, boolean isStatic) {
    String className = owner.asInternalName();
    if (isStatic && entries.apply(className + ".class") != null) {
      addClass(owner);
    }
    words.add(isStatic && className.startsWith("java/") ? word + OF_THE_JDK + className : word);
  }

  private static String simple(String className) {
    return className.substring(className.lastIndexOf('/') + 1);
  }

  private void addField(FieldInstruction access) {
    String name = access.name().stringValue();
    if (name.startsWith("$SwitchMap$") || name.startsWith("$EnumSwitchMapping$")) {
      // Only this table tells which constants the cases of a switch stand for.
      addCodeOf(find(access.owner().asInternalName()), "<clinit>", "()V");
    } else if (!BOOKKEEPING.matcher(access.owner().asInternalName()).matches()) {
      if (!name.startsWith("baton")) {
        addMember(
            access.opcode() + " " + name, access.owner(), access.opcode() == Opcode.GETSTATIC);
        if (!followed.isEmpty() && mayBeOfConstant(access)) {
          follow(access.owner().asInternalName(), "<clinit>");
        }
      }
    } else if (name.equals("depth") && dropLast(Opcode.ISUB.name())) {
      dropLast(CONSTANT);
    }
  }

  private boolean mayBeOfConstant(FieldInstruction access) {
    return access.opcode() == Opcode.GETSTATIC
        || (find(access.owner().asInternalName()) instanceof ClassModel owner
            && owner.flags().has(AccessFlag.ENUM));
  }

  private void addCall(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue().replaceAll("\\$(body|split|sure)", "");
    // A string's or a number's cannot change, and every switch on a string asks for one.
    hashes |=
        (name.equals("hashCode") && !FIXED_HASH_CODE.matcher(owner).matches())
            || (owner.endsWith("/Hashes") && name.matches("of|hash"));
    if (isCharge(call)) {
      if (name.matches("bytes|turns|instructions")) {
        dropLast(CONSTANT); // The price.
      }
    } else if (owner.equals(EXECUTION) && name.matches("afterTailCall|push")) {
      dropLast(name.equals("push") ? "<init>" : CONSTANT); // A step's frame, or its number.
    } else if (owner.equals("baton/abi/codec/FunctionCaptures")) {
      // What is noted is a null, a boxed int, or one of the compiler's own variables.
      var _ =
          dropLast(CONSTANT + ConstantDescs.NULL)
              || dropLast("valueOf" + OF_THE_JDK + "java/lang/Integer");
    } else if (name.equals("desiredAssertionStatus")) {
      words.add(CONSTANT + 1); // Which later compilers put in its place.
    } else if (owner.equals("baton/abi/charges/Printing") && name.startsWith("of")) {
      words.add("toString");
    } else if (owner.equals(BARRIERS) && name.equals("rethrowIfFinal")) {
      handlerStart = words.size();
    } else if (StoredCode.isLambdaBody(name) && find(owner) instanceof ClassModel host) {
      addCodeOf(host, name, call.type().stringValue());
    } else if (name.startsWith("baton$set$")) {
      words.add(Opcode.PUTFIELD + " " + name.substring("baton$set$".length()));
    } else if (!BOOKKEEPING.matcher(owner).matches() && !name.startsWith("baton")) {
      addMember(name, call.owner(), call.opcode() == Opcode.INVOKESTATIC);
      follow(owner, name);
    }
  }

  /** One that returns an object hands back an operand, or a wrapper around it. */
  private static boolean isCharge(InvokeInstruction call) {
    String owner = call.owner().asInternalName();
    return (owner.startsWith("baton/abi/charges/")
            && call.type().stringValue().matches(".*\\)(V|Ljava/lang/Object;)"))
        || (owner.startsWith("baton/abi/")
            && call.name().stringValue().matches("sizeBefore|closeHandler"));
  }

  /**
   * The branch to where a method suspends follows one, and the value that it then returns the
   * other.
   */
  private static boolean isOfSuspension(CodeElement element) {
    return switch (element) {
      case FieldInstruction access ->
          access.owner().asInternalName().equals(EXECUTION)
              && access.name().equalsString("suspended");
      case InvokeInstruction call ->
          call.owner().asInternalName().equals(EXECUTION) && call.name().equalsString("push");
      case null, default -> false;
    };
  }

  /** The compiler adds a handler that only notes what a JDK method wrote before it threw. */
  private void endHandler(CodeElement beforeThrow) {
    if (notesWriting(beforeThrow)) {
      words.subList(Math.min(handlerStart, words.size()), words.size()).clear();
    }
  }

  private static boolean notesWriting(CodeElement element) {
    return element instanceof InvokeInstruction call
        && call.owner().asInternalName().equals(BARRIERS)
        && call.name().stringValue().endsWith("Writing");
  }

  private boolean dropLast(String prefix) {
    boolean isThere = !words.isEmpty() && words.getLast().startsWith(prefix);
    if (isThere) {
      words.removeLast();
    }
    return isThere;
  }
}
