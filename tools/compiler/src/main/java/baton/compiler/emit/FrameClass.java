package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.run.Frame;
import baton.abi.run.FrameMobility;
import baton.abi.run.FrameReader;
import baton.abi.run.FrameWriter;
import baton.compiler.application.Hierarchy;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import java.util.List;
import java.util.function.IntConsumer;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;

/** The subclass of {@link baton.abi.run.Frame} for one site, with a typed field for each value. */
public final class FrameClass {
  private static final String FRAME = Type.getInternalName(Frame.class);

  private final int site;
  private final List<Type> fields;
  private final Hierarchy hierarchy;
  private final ClassNode node;

  FrameClass(String name, int site, List<Type> fields, Hierarchy hierarchy) {
    this.site = site;
    this.fields = fields;
    this.hierarchy = hierarchy;
    node = Types.newClass(name, FRAME, List.of());
    for (int i = 0; i < fields.size(); i++) {
      String descriptor = fields.get(i).getDescriptor();
      node.fields.add(new FieldNode(ACC_PUBLIC | ACC_SYNTHETIC, "v" + i, descriptor, null, null));
    }
    Code constructor = new Code().self().push(site).construct(FRAME, Type.INT_TYPE).op(RETURN);
    constructor.define(node, ACC_PUBLIC, "<init>", "()V");
  }

  public int site() {
    return site;
  }

  public Type type() {
    return Types.of(node);
  }

  ClassNode node() {
    return node;
  }

  /** Pushes a new frame. {@code pushValue} must push the value for the field that it is given. */
  public void create(Code code, IntConsumer pushValue) {
    code.allocate(node.name).construct(node.name);
    for (int i = 0; i < fields.size(); i++) {
      code.op(DUP);
      pushValue.accept(i);
      code.field(PUTFIELD, node.name, "v" + i, fields.get(i));
    }
  }

  /** Replaces the frame on the stack with the value of one of its fields. */
  public Code read(Code code, int index) {
    return code.field(GETFIELD, node.name, "v" + index, fields.get(index));
  }

  /** The code runs with the frame as {@code this}, and leaves the boxed result on the stack. */
  public void resumeWith(Code step) {
    step.op(ARETURN).define(node, ACC_PUBLIC, "resume", "()Ljava/lang/Object;");
  }

  void defineCanTravel(long reentryMask) {
    LabelNode parks = new LabelNode();
    Code code = new Code().load(Code.OBJECT, 1).constant(reentryMask);
    code.call(FrameMobility.class, "ownerIsNoneOf").jump(IFEQ, parks);
    for (int i = 0; i < fields.size(); i++) {
      if (!Types.isAlwaysValue(fields.get(i), hierarchy) || fields.get(i).equals(Code.STRING)) {
        read(code.load(Code.OBJECT, 1).self(), i)
            .call(FrameMobility.class, "admits")
            .jump(IFEQ, parks);
      }
    }
    code.op(ICONST_1, IRETURN).add(parks).op(ICONST_0, IRETURN);
    code.define(
        node, ACC_PUBLIC, "canTravel", "(" + Type.getDescriptor(FrameMobility.class) + ")Z");
  }

  void defineCodec() {
    Code write = new Code();
    Code read = new Code();
    for (int i = 0; i < fields.size(); i++) {
      Type type = fields.get(i);
      read(write.load(Code.OBJECT, 1).self(), i).call(FrameWriter.class, "write" + formOf(type));
      read.self().load(Code.OBJECT, 1).call(FrameReader.class, "read" + formOf(type));
      (Types.isReference(type) ? read.cast(type) : read).field(PUTFIELD, node.name, "v" + i, type);
    }
    String writer = Type.getDescriptor(FrameWriter.class);
    String reader = Type.getDescriptor(FrameReader.class);
    write.op(RETURN).define(node, ACC_PUBLIC, "write", "(" + writer + ")V");
    read.op(RETURN).define(node, ACC_PUBLIC, "read", "(" + reader + ")V");
  }

  private String formOf(Type type) {
    return switch (type.getSort()) {
      case Type.LONG -> "Long";
      case Type.FLOAT -> "Float";
      case Type.DOUBLE -> "Double";
      case Type.ARRAY -> "Object";
      case Type.OBJECT ->
          type.equals(Code.STRING)
              ? "String"
              : Types.isEntity(type, hierarchy) ? "Entity" : "Object";
      default -> "Int";
    };
  }
}
