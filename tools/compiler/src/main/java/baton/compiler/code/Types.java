package baton.compiler.code;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SUPER;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.V17;

import baton.compiler.application.Hierarchy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/** Questions about static types. */
public final class Types {
  private static final Map<Type, Type> BOXES =
      Map.of(
          Type.BOOLEAN_TYPE, Type.getType(Boolean.class),
          Type.BYTE_TYPE, Type.getType(Byte.class),
          Type.CHAR_TYPE, Type.getType(Character.class),
          Type.SHORT_TYPE, Type.getType(Short.class),
          Type.INT_TYPE, Type.getType(Integer.class),
          Type.LONG_TYPE, Type.getType(Long.class),
          Type.FLOAT_TYPE, Type.getType(Float.class),
          Type.DOUBLE_TYPE, Type.getType(Double.class));
  private static final Set<Type> BOX_CLASSES = Set.copyOf(BOXES.values());

  private static final Pattern PLAIN_VALUES =
      Pattern.compile(
          "java/math/Big(Decimal|Integer)|java/util/UUID"
              + "|java/time/(Instant|Duration|Period|Year|YearMonth|(Local|Offset|Zoned)[A-Za-z]+)");

  private Types() {}

  public static boolean isReference(Type type) {
    return type.getSort() == Type.OBJECT || type.getSort() == Type.ARRAY;
  }

  public static Type boxOf(Type primitive) {
    return BOXES.get(primitive);
  }

  /** The primitive type that this class boxes, or null. */
  public static Type primitiveOf(Type box) {
    return BOXES.keySet().stream().filter(p -> BOXES.get(p).equals(box)).findAny().orElse(null);
  }

  /** Whether it is void, primitive, a box or a string, none of which can call the application. */
  public static boolean isScalar(Type type) {
    return !isReference(type) || type.equals(Code.STRING) || BOX_CLASSES.contains(type);
  }

  /** Whether it is a scalar, or an immutable class of the JDK's that holds nothing else. */
  public static boolean isPlainValue(Type type) {
    return isScalar(type) || PLAIN_VALUES.matcher(type.getInternalName()).matches();
  }

  public static boolean isEntity(Type type, Hierarchy hierarchy) {
    return type.getSort() == Type.OBJECT && hierarchy.isEntity(type.getInternalName());
  }

  /** Whether every value of this type may pass between entities just as it is. */
  public static boolean isAlwaysValue(Type type, Hierarchy hierarchy) {
    return isScalar(type)
        || isEntity(type, hierarchy)
        || hierarchy.isSubtype(type.getInternalName(), "java/lang/Enum");
  }

  public static Type[] prepend(Type first, Type[] rest) {
    Type[] all = new Type[rest.length + 1];
    all[0] = first;
    System.arraycopy(rest, 0, all, 1, rest.length);
    return all;
  }

  public static Type of(ClassNode type) {
    return Type.getObjectType(type.name);
  }

  /** A public final class with no members yet. */
  public static ClassNode newClass(String name, String superName, List<String> interfaces) {
    ClassNode type = new ClassNode();
    int access = ACC_PUBLIC | ACC_FINAL | ACC_SUPER | ACC_SYNTHETIC;
    type.visit(V17, access, name, null, superName, interfaces.toArray(String[]::new));
    return type;
  }
}
