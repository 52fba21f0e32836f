package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.run.FieldCaches;
import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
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
 * Lets a method that fills a {@linkplain CacheFields cache} run on a frozen object, where it
 * returns its result without storing it, and in a read-only workflow. See {@link FieldCaches}.
 */
public final class RecomputeCaches {
  private RecomputeCaches() {}

  /** Returns where an exception could leave a recomputed cache stale. */
  public static CacheGaps run(Application application) {
    record Cache(Method filler, FieldNode field, boolean isRecomputed, boolean mayGoStale) {}
    StaleCaches stale = new StaleCaches(application);
    List<Cache> caches = new ArrayList<>();
    for (ClassNode type : application.classes()) {
      for (FieldNode field : type.fields) {
        boolean isHidden = (field.access & ACC_SYNTHETIC) != 0;
        // A library may keep its views in ordinary fields, as Kotlin's maps do.
        if ((isHidden || (application.isDependency(type) && (field.access & ACC_PRIVATE) != 0))
            && (field.access & (ACC_FINAL | ACC_STATIC)) == 0
            && CacheFields.methodOf(type, field) instanceof MethodNode node
            && !isReadElsewhere(type, field, application)) {
          Method filler = new Method(type, node);
          boolean isRecomputed = isHidden && !application.hierarchy().isEntity(type.name);
          caches.add(
              new Cache(
                  filler, field, isRecomputed, isRecomputed && stale.mayGoStale(filler, field)));
        }
      }
    }
    for (Cache cache : caches) {
      MethodNode method = cache.filler.node();
      AbstractInsnNode write =
          CacheFields.accesses(method, PUTFIELD, cache.filler.owner(), cache.field).getFirst();
      if (cache.isRecomputed) {
        skipIfFrozen(cache.filler.owner(), method, cache.field, write, cache.mayGoStale);
      }
      method.instructions.insertBefore(
          write, new Code().call(FieldCaches.class, "beforeFilling").instructions());
      method.instructions.insert(
          write, new Code().call(FieldCaches.class, "afterFilling").instructions());
    }
    return stale.gaps;
  }

  private static boolean isReadElsewhere(ClassNode type, FieldNode field, Application application) {
    String nest = Objects.requireNonNullElse(type.nestHostClass, type.name);
    return application.classes().stream()
        .filter(
            other -> other != type && (other.name.equals(nest) || nest.equals(other.nestHostClass)))
        .flatMap(other -> other.methods.stream())
        .anyMatch(method -> !CacheFields.accesses(method, GETFIELD, type, field).isEmpty());
  }

  private static void skipIfFrozen(
      ClassNode owner,
      MethodNode method,
      FieldNode field,
      AbstractInsnNode write,
      boolean mayGoStale) {
    Type type = Type.getType(field.desc);
    int inputs = Math.max(Instructions.freeSlot(method), method.maxLocals);
    int value = inputs + 2;
    method.instructions.insert(
        new Code().call(FieldCaches.class, "inputs").store(Type.LONG_TYPE, inputs).instructions());

    LabelNode stores = new LabelNode();
    Code code =
        new Code()
            .store(type, value)
            .op(DUP)
            .call(FieldCaches.class, mayGoStale ? "isFrozenForGood" : "isFrozen")
            .jump(IFEQ, stores);
    code.load(Type.LONG_TYPE, inputs)
        .call(FieldCaches.class, "requireNoInputsSince")
        .load(type, value);
    if (Types.isReference(type)) {
      code.push((owner.name + "." + field.name).hashCode())
          .call(FieldCaches.class, "freeze")
          .cast(Type.getReturnType(method.desc));
    }
    code.returnValue(type).add(stores).load(type, value);
    method.instructions.insertBefore(write, code.instructions());
    method.maxLocals = value + 1;
    method.maxStack += 2;
  }
}
