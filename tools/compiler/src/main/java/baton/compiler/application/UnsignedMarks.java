package baton.compiler.application;

import static org.objectweb.asm.Opcodes.ACC_STATIC;

import baton.abi.Unsigned;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/** Marks what is {@link Unsigned}. Only Kotlin's metadata shows that, and pruning drops it. */
public final class UnsignedMarks {
  private static final String UNSIGNED_CLASS = "kotlin/U(Byte|Short|Int|Long)(Array)?";
  private static final String WHOLE_NUMBERS = "\\[?[BSIJ]";

  private final Function<String, ClassNode> classes;

  /** The function gives null for a class that is not the application's. */
  public UnsignedMarks(Function<String, ClassNode> classes) {
    this.classes = classes;
  }

  /** Marking twice is harmless. */
  public void mark(ClassNode type) {
    for (FieldNode field : type.fields) {
      if (isUnsigned(type, field)) {
        field.visibleAnnotations =
            JsonMembers.with(
                field.visibleAnnotations, Unsigned.class, "value", List.of(Unsigned.VALUE));
      }
    }
    for (MethodNode method : type.methods) {
      if (new Method(type, method).isWorkflow()
          && placesIn(type, method) instanceof List<Integer> places
          && !places.isEmpty()) {
        method.visibleAnnotations =
            JsonMembers.with(method.visibleAnnotations, Unsigned.class, "value", places);
      }
    }
  }

  private List<Integer> placesIn(ClassNode type, MethodNode workflow) {
    List<Integer> places = new ArrayList<>();
    if (new ValueClasses(classes).declarationOrAccessorOf(type, workflow).orElse(null)
        instanceof KotlinSignatures.Declaration declared) {
      if (isUnsigned(declared.result().className(), Type.getReturnType(workflow.desc))) {
        places.add(Unsigned.VALUE);
      }
      Type[] erased = Type.getArgumentTypes(workflow.desc);
      for (int i = 0; i < declared.parameters().size(); i++) {
        if (isUnsigned(declared.parameters().get(i).className(), erased[i])) {
          places.add(i);
        }
      }
    }
    return places;
  }

  private boolean isUnsigned(ClassNode owner, FieldNode field) {
    return (field.access & ACC_STATIC) == 0
        && field.desc.matches(WHOLE_NUMBERS)
        && (owner.name.matches(UNSIGNED_CLASS)
            || KotlinSignatures.resultOf(owner, field.name, field.desc)
                .filter(declared -> isUnsigned(declared.className(), Type.getType(field.desc)))
                .isPresent());
  }

  /** Any other class that the JVM holds as a number is a value class, which may wrap such a one. */
  private boolean isUnsigned(String declared, Type erased) {
    return erased.getDescriptor().matches(WHOLE_NUMBERS)
        && (declared.matches(UNSIGNED_CLASS)
            || (classes.apply(declared) instanceof ClassNode wrapper
                && wrapper.fields.stream().anyMatch(field -> isUnsigned(wrapper, field))));
  }
}
