package baton.compiler.state;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.ACC_FINAL;
import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACC_TRANSIENT;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.LRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.abi.codec.Reassigned;
import baton.abi.journal.Journal;
import baton.abi.run.Migrations;
import baton.abi.util.Identity;
import baton.abi.values.Barriers;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives each of the application's objects a field for its mark word, and puts a write barrier
 * before each assignment to its fields, so that the write can be undone, or refused if the object
 * is frozen.
 */
public final class FieldBarriers {
  private static final int ACCESS = ACC_PUBLIC | ACC_SYNTHETIC;
  private static final String RESTORE = "(IJLjava/lang/Object;)V";
  private static final String CLONE = "()Ljava/lang/Object;";
  private static final String SAVE = "(" + Type.getDescriptor(Journal.class) + ")V";

  private final StateClasses classes;
  private final Hierarchy hierarchy;

  /**
   * The fields of plain objects that are assigned after construction. Reads of them are checked.
   */
  private final Set<FieldNode> guarded = new HashSet<>();

  /**
   * The classes with a migration, and their superclasses. Each use of their fields checks that the
   * object does not await it. An entity needs no check, since its parts' migrations cannot enter
   * it.
   */
  private final Set<ClassNode> migrated;

  private FieldBarriers(StateClasses classes) {
    this.classes = classes;
    hierarchy = classes.hierarchy;
    migrated =
        classes.all().stream()
            .filter(type -> MigrationMethods.isDefinedIn(type) && !hierarchy.isEntity(type.name))
            .flatMap(type -> hierarchy.superclasses(type.name).stream())
            .collect(Collectors.toSet());
  }

  /** Returns the classes that declare a field whose reads are checked. */
  public static Set<ClassNode> insert(StateClasses classes) {
    FieldBarriers pass = new FieldBarriers(classes);
    classes.application.methods().forEach(pass::routeWrites);
    List<ClassNode> tracked = classes.all().stream().filter(type -> !classes.isFree(type)).toList();
    tracked.stream().filter(classes::isRoot).forEach(pass::giveMarkAndIdentity);
    classes.application.methods().forEach(pass::guardReads);
    pass.guardUnmigrated();
    tracked.forEach(pass::defineUndo);
    classes.hierarchy.forgetAnswers();
    return tracked.stream()
        .filter(type -> type.fields.stream().anyMatch(pass.guarded::contains))
        .collect(Collectors.toSet());
  }

  private void routeWrites(Method method) {
    List<FieldInsnNode> writes =
        Instructions.of(method.node(), FieldInsnNode.class).stream()
            .filter(access -> access.getOpcode() == PUTFIELD)
            .toList();
    MethodFlow flow =
        (method.isConstructor() || MigrationMethods.isCopy(method)) && !writes.isEmpty()
            ? new MethodFlow(method, hierarchy)
            : null;
    int initialised = flow == null || !method.isConstructor() ? 0 : indexOfSuperCall(method, flow);
    for (FieldInsnNode write : writes) {
      Field field = hierarchy.resolve(write);
      boolean isTooEarly =
          flow != null && flow.indexOf(write) < initialised && flow.operand(write, 1).isThis();
      if (field != null
          && classes.includes(field.owner())
          && !classes.isFree(field.owner())
          && !isTooEarly) {
        boolean initialises = flow != null && flow.operand(write, 1).isThis();
        if (!initialises && !hierarchy.isEntity(field.owner().name) && guarded.add(field.node())) {
          field.node().visitAnnotation(Type.getDescriptor(Reassigned.class), true);
        }
        method.node().instructions.set(write, callOfSetter(field));
      }
    }
  }

  /**
   * Adds a read barrier before each read of such a field, since the object may be a borrowed copy
   * whose owner has changed the original. A clone reads every field.
   */
  private void guardReads(Method method) {
    for (AbstractInsnNode read : readsIn(method, field -> guarded.contains(field.node()))) {
      String barrier = read instanceof FieldInsnNode ? "beforeReadingField" : "beforeCloning";
      Code check = new Code().op(DUP).call(Barriers.class, barrier);
      method.node().instructions.insertBefore(read, check.instructions());
    }
  }

  private void guardUnmigrated() {
    for (Method method : migrated.isEmpty() ? List.<Method>of() : classes.application.methods()) {
      for (AbstractInsnNode read :
          readsIn(
              method,
              field ->
                  migrated.contains(field.owner()) && !field.node().name.startsWith("baton$"))) {
        Code check = new Code().op(DUP).call(Migrations.class, "beforeUse");
        method.node().instructions.insertBefore(read, check.instructions());
      }
    }
  }

  /** The reads of such fields, and each {@code super.clone()}. */
  private List<AbstractInsnNode> readsIn(Method method, Predicate<Field> isGuarded) {
    return Stream.of(method.node().instructions.toArray())
        .filter(
            instruction ->
                instruction instanceof FieldInsnNode access
                    ? access.getOpcode() == GETFIELD
                        && hierarchy.resolve(access) instanceof Field field
                        && isGuarded.test(field)
                    : instruction instanceof MethodInsnNode call
                        && call.getOpcode() == INVOKESPECIAL
                        && call.name.equals("clone")
                        && call.desc.startsWith("()"))
        .toList();
  }

  private static int indexOfSuperCall(Method constructor, MethodFlow flow) {
    return Instructions.calls(constructor.node()).stream()
        .filter(call -> call.name.equals("<init>") && flow.receiver(call).isThis())
        .mapToInt(flow::indexOf)
        .max()
        .orElse(Integer.MAX_VALUE);
  }

  private static AbstractInsnNode callOfSetter(Field field) {
    String descriptor = "(" + Types.of(field.owner()) + field.node().desc + ")V";
    return new MethodInsnNode(
        INVOKESTATIC, field.owner().name, "baton$set$" + field.node().name, descriptor);
  }

  private void giveMarkAndIdentity(ClassNode root) {
    if (hierarchy.isSubtype(root.superName, StateClasses.TRACKED)) {
      return;
    }
    root.interfaces.add(StateClasses.TRACKED);
    Type mark = Type.LONG_TYPE;
    root.fields.add(
        new FieldNode(
            ACC_PRIVATE | ACC_TRANSIENT | ACC_SYNTHETIC, StateClasses.MARK, "J", null, null));
    for (MethodNode method : root.methods) {
      if (method.name.equals("<init>")) {
        Code birth = new Code().self().call(Barriers.class, "newMark");
        method.instructions.insert(
            birth.field(PUTFIELD, root.name, StateClasses.MARK, mark).instructions());
      }
    }
    Code getter = new Code().self().field(GETFIELD, root.name, StateClasses.MARK, mark);
    getter.op(LRETURN).define(root, ACCESS, "batonMark", "()J");
    Code setter =
        new Code().self().load(mark, 1).field(PUTFIELD, root.name, StateClasses.MARK, mark);
    setter.op(RETURN).define(root, ACCESS, "batonMark", "(J)V");
    Code same = new Code().self().load(Code.OBJECT, 1).call(Identity.class, "same").op(IRETURN);
    overrideIfInherited(root, same, "equals", "(Ljava/lang/Object;)Z");
    overrideIfInherited(root, new Code().op(ICONST_0, IRETURN), "hashCode", "()I");
    if (hierarchy.subtypes(root.name).stream().anyMatch(this::isCloneable)) {
      // Object.clone copies the mark too, so the clone is given a new one. Otherwise it would be
      // frozen if its original is, and be == to it.
      Code clone = new Code().self().invokeSuper(root, "clone", CLONE);
      overrideIfInherited(
          root, clone.op(DUP).call(Barriers.class, "born").op(ARETURN), "clone", CLONE);
    }
  }

  private boolean isCloneable(ClassNode type) {
    return hierarchy.isSubtype(type.name, "java/lang/Cloneable");
  }

  private void overrideIfInherited(ClassNode root, Code code, String name, String descriptor) {
    Method inherited = hierarchy.resolveMethod(root.name, name, descriptor);
    if (Hierarchy.hasMethodsOfObject(inherited.owner().name)) {
      code.define(root, ACCESS, name, descriptor);
    }
  }

  private void defineUndo(ClassNode type) {
    List<FieldNode> fields = classes.fieldsOf(type);
    if (fields.isEmpty()) {
      return;
    }
    int firstSlot = classes.firstSlotOf(type);
    boolean parentHasSlots = firstSlot > 0 || classes.libraryBase(type).startsWith("baton/abi/");
    Code save = new Code();
    if (firstSlot > 0) {
      save.self().load(Code.OBJECT, 1).invokeSuper(type, "saveFields", SAVE);
    }
    for (int i = 0; i < fields.size(); i++) {
      defineSetter(type, fields.get(i), firstSlot + i);
      save.load(Code.OBJECT, 1).self().push(firstSlot + i);
      pushEntry(save, type, fields.get(i));
      save.call(Journal.class, "record");
    }
    save.op(RETURN).define(type, ACCESS, "saveFields", SAVE);
    defineRestore(type, fields, firstSlot, parentHasSlots);
  }

  /** Pushes the number and the reference of the field's journal entry. */
  private static void pushEntry(Code code, ClassNode type, FieldNode field) {
    Type fieldType = Type.getType(field.desc);
    if (Types.isReference(fieldType)) {
      code.op(LCONST_0).self().field(GETFIELD, type.name, field.name, fieldType);
    } else {
      toBits(code.self().field(GETFIELD, type.name, field.name, fieldType), fieldType)
          .op(ACONST_NULL);
    }
  }

  private void defineSetter(ClassNode type, FieldNode field, int slot) {
    String barrier = guarded.contains(field) ? "beforeGuarded" : "before";
    field.access &= ~ACC_FINAL;
    Type fieldType = Type.getType(field.desc);
    Code code = new Code();
    if (migrated.contains(type)) {
      code.self().call(Migrations.class, "beforeUse");
    }
    code.self().self().invoke(INVOKEVIRTUAL, type, "batonMark", "()J").push(slot);
    code.self().field(GETFIELD, type.name, field.name, fieldType);
    if (Types.isReference(fieldType)) {
      code.load(fieldType, 1).call(Barriers.class, barrier + "Reference");
    } else {
      toBits(toBits(code, fieldType).load(fieldType, 1), fieldType)
          .call(Barriers.class, barrier + "Number");
    }
    code.self().load(fieldType, 1).field(PUTFIELD, type.name, field.name, fieldType).op(RETURN);
    String descriptor = "(" + Types.of(type) + field.desc + ")V";
    code.define(type, ACCESS | ACC_STATIC, "baton$set$" + field.name, descriptor);
  }

  private static void defineRestore(
      ClassNode type, List<FieldNode> fields, int firstSlot, boolean parentHasSlots) {
    List<LabelNode> cases = new ArrayList<>();
    fields.forEach(_ -> cases.add(new LabelNode()));
    LabelNode inherited = new LabelNode();
    Code code = new Code().load(Type.INT_TYPE, 1).tableSwitch(firstSlot, cases, inherited);
    for (int i = 0; i < fields.size(); i++) {
      Type fieldType = Type.getType(fields.get(i).desc);
      code.add(cases.get(i)).self();
      if (Types.isReference(fieldType)) {
        code.load(Code.OBJECT, 4).cast(fieldType);
      } else {
        fromBits(code.load(Type.LONG_TYPE, 2), fieldType);
      }
      code.field(PUTFIELD, type.name, fields.get(i).name, fieldType).op(RETURN);
    }
    code.add(inherited);
    if (parentHasSlots) {
      code.self().loadAll(Type.getArgumentTypes(RESTORE), 1);
      code.invokeSuper(type, "batonRestore", RESTORE);
    }
    code.op(RETURN).define(type, ACCESS, "batonRestore", RESTORE);
  }

  private static Code toBits(Code code, Type type) {
    return switch (type.getSort()) {
      case Type.LONG -> code;
      case Type.DOUBLE -> code.call(Double.class, "doubleToRawLongBits");
      case Type.FLOAT -> code.call(Float.class, "floatToRawIntBits").op(I2L);
      default -> code.op(I2L);
    };
  }

  private static Code fromBits(Code code, Type type) {
    return switch (type.getSort()) {
      case Type.LONG -> code;
      case Type.DOUBLE -> code.call(Double.class, "longBitsToDouble");
      case Type.FLOAT -> code.op(L2I).call(Float.class, "intBitsToFloat");
      default -> code.op(L2I);
    };
  }
}
