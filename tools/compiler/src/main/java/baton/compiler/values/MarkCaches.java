package baton.compiler.values;

import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DCMPL;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.LCMP;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.abi.FillsCache;
import baton.abi.run.FieldCaches;
import baton.compiler.application.Application;
import baton.compiler.application.CacheFields;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.OldNames;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.AnnotationNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Lets a method that fills a {@linkplain CacheFields cache} run on a frozen object, and in a
 * read-only workflow. See {@link FieldCaches}.
 */
public final class MarkCaches {
  private MarkCaches() {}

  /** Returns the caches that need {@link TrackCloneSources}. */
  public static List<Field> run(Application application) {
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
    List<Field> ofCloneables = new ArrayList<>();
    for (Cache cache : caches) {
      MethodNode method = cache.filler.node();
      AbstractInsnNode write =
          CacheFields.accesses(method, PUTFIELD, cache.filler.owner(), cache.field).getFirst();
      if (cache.worksIfFrozen) {
        Field field = new Field(cache.filler.owner(), cache.field);
        boolean isCloneable = mayBeCloned(field.owner(), application.hierarchy());
        askBeforeWriting(field, method, write, isCloneable);
        if (isCloneable) {
          ofCloneables.add(field);
        }
      }
      method.instructions.insertBefore(
          write, new Code().call(FieldCaches.class, "beforeFilling").instructions());
      method.instructions.insert(
          write, new Code().call(FieldCaches.class, "afterFilling").instructions());
    }
    return ofCloneables;
  }

  /** Stored values have names that are derived from it, so it outlasts a renaming. */
  static int numberOf(Field cache) {
    String owner = firstName(cache.owner().name, cache.owner().visibleAnnotations);
    String field = firstName(cache.node().name, cache.node().visibleAnnotations);
    return (owner.replace('.', '/') + "." + field).hashCode();
  }

  private static String firstName(String name, List<AnnotationNode> annotations) {
    return OldNames.in(annotations).stream().findFirst().orElse(name);
  }

  private static boolean mayBeCloned(ClassNode type, Hierarchy hierarchy) {
    return hierarchy.subtypes(type.name).stream()
        .anyMatch(each -> hierarchy.isSubtype(each.name, "java/lang/Cloneable"));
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

  /** A method may also return or throw without filling its cache. */
  private static void checkOtherEnds(Field cache, MethodNode method, int inputs) {
    for (AbstractInsnNode instruction : method.instructions.toArray()) {
      if (Instructions.isReturn(instruction)) {
        method.instructions.insertBefore(instruction, checkIfEmpty(cache, inputs).instructions());
      }
    }
    LabelNode start = new LabelNode();
    LabelNode handler = new LabelNode();
    method.instructions.insert(start);
    method.instructions.add(handler);
    method.instructions.add(checkIfEmpty(cache, inputs).op(ATHROW).instructions());
    method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, null));
    method.maxStack += 4;
  }

  private static Code checkIfEmpty(Field cache, int inputs) {
    Type type = Type.getType(cache.node().desc);
    LabelNode filled = new LabelNode();
    Code code = new Code().self().field(GETFIELD, cache.owner().name, cache.node().name, type);
    if (type.equals(Type.LONG_TYPE)) {
      code.op(LCONST_0).op(LCMP);
    } else if (type.equals(Type.DOUBLE_TYPE)) {
      code.op(DCONST_0).op(DCMPL);
    }
    code.jump(Types.isReference(type) ? IFNONNULL : IFNE, filled);
    code.self().push(numberOf(cache)).load(Type.LONG_TYPE, inputs);
    return code.call(FieldCaches.class, "beforeLeavingEmpty").add(filled);
  }

  private static void askBeforeWriting(
      Field field, MethodNode method, AbstractInsnNode write, boolean isCloneable) {
    int number = numberOf(field);
    method.visitAnnotation(Type.getDescriptor(FillsCache.class), true).visit("value", number);
    Type type = Type.getType(field.node().desc);
    int inputs = Math.max(Instructions.freeSlot(method), method.maxLocals);
    int value = inputs + 2;
    if (isCloneable) {
      checkOtherEnds(field, method, inputs);
    }
    Code start =
        isCloneable
            ? new Code().self().push(number).call(FieldCaches.class, "beginIfCloneable")
            : new Code().call(FieldCaches.class, "inputs");
    method.instructions.insert(start.store(Type.LONG_TYPE, inputs).instructions());

    LabelNode stores = new LabelNode();
    Code code = new Code().store(type, value).op(DUP);
    (Types.isReference(type) || isCloneable
            ? code.load(type, value).box(type)
            : code.op(ACONST_NULL))
        .push(number)
        .load(Type.LONG_TYPE, inputs)
        .call(FieldCaches.class, isCloneable ? "admitsIfCloneable" : "admits")
        .jump(IFNE, stores)
        .op(POP)
        .load(type, value);
    if (Types.isReference(type)) {
      code.cast(Type.getReturnType(method.desc));
    }
    code.returnValue(type).add(stores).load(type, value);
    method.instructions.insertBefore(write, code.instructions());
    method.maxLocals = value + type.getSize();
    method.maxStack += 4;
  }
}
