package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.FillsCache;
import baton.abi.run.FieldCaches;
import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Lets a method that fills a {@linkplain CacheFields cache} run on a frozen object, and in a
 * read-only workflow. See {@link FieldCaches}.
 */
public final class MarkCaches {
  private MarkCaches() {}

  public static void run(Application application) {
    record Cache(Method filler, FieldNode field, boolean worksIfFrozen) {}
    List<Cache> caches = new ArrayList<>();
    for (ClassNode type : application.classes()) {
      for (FieldNode field : type.fields) {
        boolean isHidden = (field.access & ACC_SYNTHETIC) != 0;
        // A library may keep its views in ordinary fields, as Kotlin's maps do.
        if ((isHidden || (application.isDependency(type) && (field.access & ACC_PRIVATE) != 0))
            && (field.access & (ACC_FINAL | ACC_STATIC)) == 0
            && CacheFields.methodOf(type, field) instanceof MethodNode node
            && !isReadElsewhere(type, field, application)) {
          boolean worksIfFrozen =
              (isHidden || isContainer(type, application.hierarchy()))
                  && !application.hierarchy().isEntity(type.name);
          caches.add(new Cache(new Method(type, node), field, worksIfFrozen));
        }
      }
    }
    for (Cache cache : caches) {
      MethodNode method = cache.filler.node();
      AbstractInsnNode write =
          CacheFields.accesses(method, PUTFIELD, cache.filler.owner(), cache.field).getFirst();
      if (cache.worksIfFrozen) {
        askBeforeWriting(cache.filler.owner(), method, cache.field, write);
      }
      method.instructions.insertBefore(
          write, new Code().call(FieldCaches.class, "beforeFilling").instructions());
      method.instructions.insert(
          write, new Code().call(FieldCaches.class, "afterFilling").instructions());
    }
  }

  /** Its JSON form is its contents, so nothing shows whether a copy's field has been filled. */
  private static boolean isContainer(ClassNode type, Hierarchy hierarchy) {
    return hierarchy.isSubtype(type.name, "java/util/Map")
        || hierarchy.isSubtype(type.name, "java/util/Collection");
  }

  private static boolean isReadElsewhere(ClassNode type, FieldNode field, Application application) {
    String nest = Objects.requireNonNullElse(type.nestHostClass, type.name);
    return application.classes().stream()
        .filter(
            other -> other != type && (other.name.equals(nest) || nest.equals(other.nestHostClass)))
        .flatMap(other -> other.methods.stream())
        .anyMatch(method -> !CacheFields.accesses(method, GETFIELD, type, field).isEmpty());
  }

  private static void askBeforeWriting(
      ClassNode owner, MethodNode method, FieldNode field, AbstractInsnNode write) {
    int number = (owner.name + "." + field.name).hashCode();
    method.visitAnnotation(Type.getDescriptor(FillsCache.class), true).visit("value", number);
    Type type = Type.getType(field.desc);
    int inputs = Math.max(Instructions.freeSlot(method), method.maxLocals);
    int value = inputs + 2;
    method.instructions.insert(
        new Code().call(FieldCaches.class, "inputs").store(Type.LONG_TYPE, inputs).instructions());

    LabelNode stores = new LabelNode();
    Code code = new Code().store(type, value).op(DUP);
    (Types.isReference(type) ? code.load(type, value) : code.op(ACONST_NULL))
        .push(number)
        .load(Type.LONG_TYPE, inputs)
        .call(FieldCaches.class, "admits")
        .jump(IFNE, stores)
        .op(POP)
        .load(type, value);
    if (Types.isReference(type)) {
      code.cast(Type.getReturnType(method.desc));
    }
    code.returnValue(type).add(stores).load(type, value);
    method.instructions.insertBefore(write, code.instructions());
    method.maxLocals = value + 1;
    method.maxStack += 4;
  }
}
