package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Instructions;
import baton.steps.Lambda;
import java.util.Objects;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/**
 * Whether the JDK's own code, and not a stand-in's, may search a set or a map for an array or other
 * bare object. Only then are look-ups watched.
 */
final class JdkTables {
  private static final Pattern MAKES_ONE =
      Pattern.compile("java/util/Collections\\.singleton(Map)?");

  /** In a signature: an array among the type arguments, a wildcard or a type variable. */
  private static final Pattern OPEN_PART = Pattern.compile("<.*\\[|[*-]|(^|[<;+\\[])T");

  private static final Pattern WITHOUT_ARGUMENTS = Pattern.compile("L([^<;]+);");
  private static final Pattern MAY_BE_BARE =
      Pattern.compile("java/(lang/(Object|Cloneable)|io/Serializable|util/regex/Pattern)");

  private JdkTables() {}

  static boolean mayBeSearched(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    return application.methods().stream()
            .flatMap(method -> Instructions.calls(method.node()).stream())
            .anyMatch(call -> MAKES_ONE.matcher(call.owner + "." + call.name).matches())
        || application.classes().stream().anyMatch(type -> mayHoldOne(type, hierarchy));
  }

  /** An earlier version of the application may have stored a singleton there. */
  private static boolean mayHoldOne(ClassNode type, Hierarchy hierarchy) {
    return hierarchy.isSubtype(type.name, "java/util/Collection")
        || hierarchy.isSubtype(type.name, "java/util/Map")
        || (!hierarchy.isSubtype(type.name, Type.getInternalName(Lambda.class))
            && type.fields.stream()
                .anyMatch(field -> (field.access & ACC_STATIC) == 0 && isOpen(field, hierarchy)));
  }

  private static boolean isOpen(FieldNode field, Hierarchy hierarchy) {
    String declared = Objects.requireNonNullElse(field.signature, field.desc);
    return OPEN_PART.matcher(declared).find()
        || WITHOUT_ARGUMENTS
            .matcher(declared)
            .results()
            .anyMatch(named -> isBareOrRaw(named.group(1), hierarchy));
  }

  private static boolean isBareOrRaw(String name, Hierarchy hierarchy) {
    return MAY_BE_BARE.matcher(name).matches()
        || hierarchy.isSubtype(name, "java/lang/Throwable")
        || (hierarchy.find(name) instanceof ClassNode type
            && type.signature != null
            && type.signature.startsWith("<"));
  }
}
