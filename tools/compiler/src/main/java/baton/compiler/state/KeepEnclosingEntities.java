package baton.compiler.state;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.OptIns;
import baton.compiler.code.Code;
import baton.review.upgrade.FieldUses;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives an entity's inner classes the field for their enclosing object, which javac leaves out from
 * release 18 on if nothing reads it. A later version may begin to read it in stored objects.
 *
 * <p>Any other enclosing object would have to be stored whole, and so is not kept. Nor is that of a
 * class with a superclass or a subclass, where the field could change which field hides which. Nor
 * is a {@code Deletable}, since no other entity could then store the inner object.
 */
public final class KeepEnclosingEntities {
  private static final String FIELD = "this$0";

  private KeepEnclosingEntities() {}

  public static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    for (ClassNode type : application.classes()) {
      if (Hierarchy.OBJECT.equals(type.superName)
          && type.fields.stream().noneMatch(field -> FieldUses.isOuter(field.name))) {
        type.innerClasses.stream()
            .filter(
                inner -> inner.name.equals(type.name) && (inner.access & Opcodes.ACC_STATIC) == 0)
            .filter(inner -> inner.outerName != null && hierarchy.isEntity(inner.outerName))
            .filter(inner -> !mayBeDeletable(inner.outerName, hierarchy))
            .filter(_ -> hierarchy.subtypes(type.name).stream().allMatch(type::equals))
            .forEach(inner -> addField(type, Type.getObjectType(inner.outerName)));
      }
    }
    hierarchy.forgetAnswers();
  }

  private static boolean mayBeDeletable(String entity, Hierarchy hierarchy) {
    return hierarchy.subtypes(entity).stream()
        .anyMatch(each -> hierarchy.isSubtype(each.name, OptIns.DELETABLE));
  }

  private static void addField(ClassNode type, Type outer) {
    type.visitField(
        Opcodes.ACC_FINAL | Opcodes.ACC_SYNTHETIC, FIELD, outer.getDescriptor(), null, null);
    for (MethodNode method : type.methods) {
      if (method.name.equals("<init>") && method.desc.startsWith("(" + outer)) {
        Code store = new Code().self().load(outer, 1);
        store.add(new FieldInsnNode(Opcodes.PUTFIELD, type.name, FIELD, outer.getDescriptor()));
        method.instructions.insert(store.instructions());
        method.maxStack = Math.max(method.maxStack, 2);
      }
    }
  }
}
