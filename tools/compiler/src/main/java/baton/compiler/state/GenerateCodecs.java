package baton.compiler.state;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.ACC_ABSTRACT;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PROTECTED;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.codec.Blank;
import baton.abi.codec.BuildDigest;
import baton.abi.codec.Encodable;
import baton.abi.codec.EncodableThrowable;
import baton.abi.codec.Sizes;
import baton.abi.codec.ValueReader;
import baton.abi.codec.ValueRecord;
import baton.abi.codec.ValueWriter;
import baton.abi.values.Barriers;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import baton.compiler.jdk.RenameLibrary;
import java.util.Set;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/** Gives each of the application's classes the methods by which it is written and read. */
public final class GenerateCodecs {
  private static final int ACCESS = ACC_PUBLIC | ACC_SYNTHETIC;
  private static final Type BLANK = Type.getType(Blank.class);
  private static final String THROWABLE = "java/lang/Throwable";
  private static final String WRITE = "(" + Type.getDescriptor(ValueWriter.class) + ")V";
  private static final String READ = "(" + Type.getDescriptor(ValueReader.class) + ")V";

  /** The JDK's classes that have no state for a subclass's codec to miss. */
  private static final Set<String> STATELESS =
      Set.of(
          "java/lang/Object",
          "java/lang/Record",
          "java/lang/Number",
          "java/util/AbstractCollection",
          "java/util/AbstractList",
          "java/util/AbstractSequentialList",
          "java/util/AbstractSet",
          "java/util/AbstractQueue",
          "java/util/AbstractMap");

  private final StateClasses classes;
  private final Hierarchy hierarchy;

  private final Set<ClassNode> guarded;

  private GenerateCodecs(StateClasses classes, Set<ClassNode> guarded) {
    this.guarded = guarded;
    this.classes = classes;
    hierarchy = classes.hierarchy;
  }

  /**
   * {@code guarded} has the classes whose instances may be outdated copies. Writing one reads all
   * its fields, so it gets a read barrier.
   */
  public static void define(StateClasses classes, Set<ClassNode> guarded) {
    GenerateCodecs pass = new GenerateCodecs(classes, guarded);
    for (ClassNode type : classes.all()) {
      if (classes.hierarchy.isEntity(type.name)) {
        type.visitAnnotation(Type.getDescriptor(BuildDigest.class), true)
            .visit("value", classes.application.classPath().digest());
        pass.defineFields(type);
      } else if (pass.canBeBlank(classes.libraryBase(type))) {
        pass.defineBlank(type);
        pass.defineFields(type);
      }
    }
    classes.hierarchy.forgetAnswers();
  }

  private boolean canBeBlank(String base) {
    if (base.equals(BlankExceptions.ASSERTION_ERROR)) {
      return true;
    } else if (hierarchy.isSubtype(base, THROWABLE)) {
      Method constructor = hierarchy.resolveMethod(base, "<init>", "(Ljava/lang/String;)V");
      return constructor.owner().name.equals(base) && constructor.is(ACC_PUBLIC | ACC_PROTECTED);
    }
    return STATELESS.contains(base) || base.startsWith(RenameLibrary.STAND_INS);
  }

  private void defineBlank(ClassNode type) {
    boolean isThrowable = hierarchy.isSubtype(type.name, THROWABLE);
    Code constructor = new Code().self();
    if (!classes.isRoot(type)) {
      constructor.load(BLANK, 1).construct(type.superName, BLANK);
    } else if (isThrowable) {
      BlankExceptions.skipOverrides(type, constructor, hierarchy);
      BlankExceptions.passMessage(type, constructor);
      defineThrowable(type);
    } else {
      constructor.construct(type.superName);
      type.interfaces.add(
          Type.getInternalName(classes.isFree(type) ? ValueRecord.class : Encodable.class));
    }
    constructor.op(RETURN).define(type, ACCESS, "<init>", "(" + BLANK + ")V");
    if ((type.access & ACC_ABSTRACT) == 0) {
      Code blank = new Code().allocate(type.name).load(BLANK, 1).construct(type.name, BLANK);
      String descriptor = Type.getMethodDescriptor(Type.getType(Encodable.class), BLANK);
      blank.op(ARETURN).define(type, ACCESS, "batonBlank", descriptor);
    }
    if (classes.isFree(type)) {
      defineSize(type);
    }
  }

  /** These go straight to the JDK's methods, past any that the application overrides. */
  private static void defineThrowable(ClassNode root) {
    root.interfaces.add(Type.getInternalName(EncodableThrowable.class));
    String message = "()Ljava/lang/String;";
    String cause = "()L" + THROWABLE + ";";
    Code code = new Code().self().invokeSuper(root, "getMessage", message).op(ARETURN);
    code.define(root, ACCESS, "batonMessage", message);
    code = new Code().self().invokeSuper(root, "getCause", cause).op(ARETURN);
    code.define(root, ACCESS, "batonCause", cause);
    code = new Code().self().load(Code.OBJECT, 1);
    code.invokeSuper(root, "initCause", "(L" + THROWABLE + ";)L" + THROWABLE + ";").op(RETURN);
    code.define(root, ACCESS, "batonCause", "(L" + THROWABLE + ";)V");
  }

  private void defineSize(ClassNode record) {
    Code code = new Code().op(LCONST_0);
    for (FieldNode field : classes.fieldsOf(record)) {
      Type type = Type.getType(field.desc);
      if (Types.isReference(type)) {
        code.self().field(GETFIELD, record.name, field.name, type).load(Type.INT_TYPE, 1);
        code.call(Sizes.class, "ofPlainValue");
      } else {
        code.constant((long) Long.BYTES);
      }
      code.op(LADD);
    }
    code.op(LRETURN).define(record, ACCESS, "batonSize", "(I)J");
  }

  private void defineFields(ClassNode type) {
    if (classes.fieldsOf(type).isEmpty()) {
      return;
    }
    Code write = new Code();
    Code read = new Code();
    if (guarded.contains(type)) {
      write.self().call(Barriers.class, "beforeReadingField");
    }
    if (classes.firstSlotOf(type) > 0) {
      write.self().load(Code.OBJECT, 1).invokeSuper(type, "writeFields", WRITE);
      read.self().load(Code.OBJECT, 1).invokeSuper(type, "readFields", READ);
    }
    for (FieldNode field : classes.fieldsOf(type)) {
      field.access &= ~ACC_FINAL;
      Type fieldType = Type.getType(field.desc);
      write.load(Code.OBJECT, 1).self().field(GETFIELD, type.name, field.name, fieldType);
      write.call(ValueWriter.class, "write" + suffixOf(fieldType));
      read.self().load(Code.OBJECT, 1).call(ValueReader.class, "read" + suffixOf(fieldType));
      if (Types.isReference(fieldType)) {
        read.cast(fieldType);
      }
      read.field(PUTFIELD, type.name, field.name, fieldType);
    }
    write.op(RETURN).define(type, ACCESS, "writeFields", WRITE);
    read.op(RETURN).define(type, ACCESS, "readFields", READ);
  }

  private static String suffixOf(Type type) {
    return switch (type.getSort()) {
      case Type.BOOLEAN -> "Boolean";
      case Type.BYTE -> "Byte";
      case Type.CHAR, Type.SHORT, Type.INT -> "Int";
      case Type.LONG -> "Long";
      case Type.FLOAT -> "Float";
      case Type.DOUBLE -> "Double";
      default -> "Value";
    };
  }
}
