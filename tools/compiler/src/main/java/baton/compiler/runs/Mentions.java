package baton.compiler.runs;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.GETFIELD;

import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.commons.MethodRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.FieldInsnNode;

/** The classes and members that some code names, in the order in which it first does. */
public final class Mentions extends Remapper {
  private final Hierarchy hierarchy;
  private final Set<String> classes = new LinkedHashSet<>();
  private final Set<Field> fields = new LinkedHashSet<>();
  private final Set<Method> methods = new LinkedHashSet<>();

  public Mentions(List<Method> code, Hierarchy hierarchy) {
    super(ASM9);
    this.hierarchy = hierarchy;
    for (Method method : code) {
      mapMethodDesc(method.node().desc);
      method.node().accept(new MethodRemapper(null, this));
    }
  }

  public Set<String> classes() {
    return classes;
  }

  /** The declarations, of those that exist. */
  public Set<Field> fields() {
    return fields;
  }

  /** The declarations, of those that exist. */
  public Set<Method> methods() {
    return methods;
  }

  @Override
  public String map(String name) {
    classes.add(name);
    return name;
  }

  @Override
  public String mapFieldName(String owner, String name, String descriptor) {
    if (hierarchy.resolve(new FieldInsnNode(GETFIELD, owner, name, descriptor))
        instanceof Field field) {
      fields.add(field);
    }
    return name;
  }

  @Override
  public String mapMethodName(String owner, String name, String descriptor) {
    if (hierarchy.resolveMethod(owner, name, descriptor) instanceof Method method) {
      methods.add(method);
    }
    return name;
  }
}
