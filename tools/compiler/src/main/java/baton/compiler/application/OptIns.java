package baton.compiler.application;

import baton.abi.values.CompiledAnswers;
import baton.steps.calls.HiddenRun;
import java.lang.classfile.ClassSignature;
import java.lang.classfile.Signature;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * Which of an application's classes have timers, send effects, are effects or runs, or can be
 * deleted.
 */
public final class OptIns {
  public static final String TIMED = "baton/Timed";
  public static final String SENDER = "baton/Sender";
  public static final String DELETABLE = "baton/Deletable";
  public static final String EFFECT = "baton/Effect";
  public static final String HTTP_EFFECT = "baton/HttpEffect";
  public static final Set<String> INTERFACES = Set.of(TIMED, SENDER, DELETABLE, EFFECT);

  /** The substitutes for {@code Run} and {@code Answer}, and the class of what a wait stores. */
  public static final String RUN = HiddenRun.RUN_CLASS.replace('.', '/');

  public static final String ANSWER = CompiledAnswers.CLASS_NAME.replace('.', '/');
  public static final String WAIT = HiddenRun.WAIT_CLASS.replace('.', '/');

  public static final String OBJECT = "Ljava/lang/Object;";

  private final Application application;
  private final Hierarchy hierarchy;

  public OptIns(Application application) {
    this.application = application;
    hierarchy = application.hierarchy();
  }

  /** The user's classes, leaving out interfaces, that implement it. */
  public List<ClassNode> implementing(String name) {
    return application.classes().stream()
        .filter(
            type -> !application.isDependency(type) && (type.access & Opcodes.ACC_INTERFACE) == 0)
        .filter(type -> hierarchy.isSubtype(type.name, name))
        .toList();
  }

  /** The entity classes that implement it although their superclass does not. */
  public List<ClassNode> firstEntitiesImplementing(String name) {
    return implementing(name).stream()
        .filter(type -> hierarchy.isEntity(type.name))
        .filter(
            type ->
                !hierarchy.isSubtype(type.superName, name)
                    || application.isDependency(hierarchy.find(type.superName)))
        .toList();
  }

  /**
   * The generic signature of what an effect is answered with. It is Object's if that is unknown.
   */
  public String answerSignature(ClassNode effect) {
    return argumentOf(EFFECT, effect, List.of());
  }

  /** The generic signature of a run's result. It is Object's if that is unknown. */
  public String resultSignature(ClassNode run) {
    return argumentOf(RUN, run, List.of());
  }

  /**
   * The generic signature of what a type, given by its own, passes to a supertype that takes one
   * argument. It is Object's if that is unknown.
   */
  public String argumentOf(String supertype, String signature) {
    return Signature.parseFrom(signature) instanceof Signature.ClassTypeSig type
            && Type.getType(type.classDesc().descriptorString()).getInternalName()
                instanceof String name
            && hierarchy.isSubtype(name, supertype)
        ? argumentOf(
            supertype,
            hierarchy.find(name),
            type.typeArgs().stream().map(each -> substitute(each, List.of(), List.of())).toList())
        : OBJECT;
  }

  /** What the type, with those arguments of its own, gives to a supertype that takes one. */
  private String argumentOf(String supertype, ClassNode type, List<String> arguments) {
    if (type.name.equals(supertype)) {
      return arguments.isEmpty() ? OBJECT : arguments.getFirst();
    }
    String parent =
        Stream.concat(Stream.of(type.superName), type.interfaces.stream())
            .filter(name -> hierarchy.isSubtype(name, supertype))
            .findFirst()
            .orElseThrow();
    List<String> handedOn = new ArrayList<>();
    if (type.signature != null) {
      ClassSignature signature = ClassSignature.parseFrom(type.signature);
      List<String> variables =
          signature.typeParameters().stream().map(Signature.TypeParam::identifier).toList();
      List<Signature.ClassTypeSig> parents = new ArrayList<>(signature.superinterfaceSignatures());
      parents.add(signature.superclassSignature());
      for (Signature.ClassTypeSig implemented : parents) {
        if (implemented.classDesc().descriptorString().equals("L" + parent + ";")) {
          implemented
              .typeArgs()
              .forEach(argument -> handedOn.add(substitute(argument, variables, arguments)));
        }
      }
    }
    return argumentOf(supertype, hierarchy.find(parent), handedOn);
  }

  private static String substitute(
      Signature.TypeArg argument, List<String> variables, List<String> values) {
    String text =
        argument instanceof Signature.TypeArg.Bounded bounded
            ? bounded.boundType().signatureString()
            : OBJECT;
    // A variable is T, its name and a semicolon, wherever a type may begin.
    return Pattern.compile("(?<=^|[<;\\[+-])T([^;<]+);")
        .matcher(text)
        .replaceAll(
            variable -> {
              int index = variables.indexOf(variable.group(1));
              return Matcher.quoteReplacement(
                  index >= 0 && index < values.size() ? values.get(index) : OBJECT);
            });
  }
}
