package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;

import baton.compiler.application.Application;
import baton.compiler.code.Code;
import baton.steps.calls.Components;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;

/** Makes every record implement {@link Components}, for writing results. */
public final class RecordComponents {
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
    List<LabelNode> cases = fields.stream().map(_ -> new LabelNode()).toList();
    LabelNode none = new LabelNode();
    Code code = new Code().load(Type.INT_TYPE, 1).tableSwitch(0, cases, none);
    for (int i = 0; i < fields.size(); i++) {
      Type type = Type.getType(fields.get(i).desc);
      code.add(cases.get(i)).self().field(GETFIELD, record.name, fields.get(i).name, type);
      code.box(type).op(ARETURN);
    }
    code.add(none).op(ACONST_NULL, ARETURN);
    code.define(record, ACC_PUBLIC | ACC_SYNTHETIC, "batonComponent", "(I)Ljava/lang/Object;");
    record.interfaces.add(Type.getInternalName(Components.class));
  }
}
