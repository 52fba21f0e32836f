package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.I2L;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.CompiledRecord;
import baton.compiler.application.Application;
import baton.compiler.code.Code;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/** Makes every record implement {@link CompiledRecord}, for writing results. */
public final class RecordComponents {
  private static final Type SINK = Type.getType(CompiledRecord.Sink.class);
  private static final Type MEMBERS = Type.getType(Object[].class);

  private RecordComponents() {}

  public static void run(Application application) {
    application.hierarchy().subtypes("java/lang/Record").forEach(RecordComponents::define);
    application.hierarchy().forgetAnswers();
  }

  private static void define(ClassNode record) {
    List<FieldNode> fields =
        record.fields.stream()
            .filter(field -> (field.access & (ACC_STATIC | ACC_SYNTHETIC)) == 0)
            .toList();
    Code code = new Code();
    for (int i = 0; i < fields.size(); i++) {
      Type type = Type.getType(fields.get(i).desc);
      code.load(SINK, 1).load(MEMBERS, 2).push(i).op(AALOAD);
      code.self().field(GETFIELD, record.name, fields.get(i).name, type);
      switch (type.getSort()) {
        case Type.BYTE, Type.SHORT, Type.INT ->
            code.op(I2L).call(CompiledRecord.Sink.class, "putLong");
        case Type.LONG -> code.call(CompiledRecord.Sink.class, "putLong");
        default -> code.box(type).call(CompiledRecord.Sink.class, "putObject");
      }
    }
    String descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, SINK, MEMBERS);
    code.op(RETURN).define(record, ACC_PUBLIC | ACC_SYNTHETIC, "batonComponents", descriptor);
    record.interfaces.add(Type.getInternalName(CompiledRecord.class));
  }
}
