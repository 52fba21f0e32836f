package baton.compiler.code;

import static org.objectweb.asm.Opcodes.ACC_INTERFACE;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.DCONST_0;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.FCONST_0;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ILOAD;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.NEW;
import static org.objectweb.asm.Opcodes.POP;
import static org.objectweb.asm.Opcodes.POP2;
import static org.objectweb.asm.Opcodes.SIPUSH;

import baton.abi.run.Execution;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TableSwitchInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Writes a sequence of instructions. */
public final class Code {
  public static final Type OBJECT = Type.getType(Object.class);
  public static final Type STRING = Type.getType(String.class);
  public static final String EXECUTION = Type.getInternalName(Execution.class);

  private static final Map<List<Object>, MethodInsnNode> RUNTIME_CALLS = new ConcurrentHashMap<>();

  private final InsnList instructions = new InsnList();

  public InsnList instructions() {
    return instructions;
  }

  /** Adds a method with this code to a class. */
  public MethodNode define(ClassNode owner, int access, String name, String descriptor) {
    MethodNode method = new MethodNode(access, name, descriptor, null, null);
    method.instructions = instructions;
    owner.methods.add(method);
    return method;
  }

  public Code add(AbstractInsnNode instruction) {
    instructions.add(instruction);
    return this;
  }

  public Code op(int... opcodes) {
    for (int opcode : opcodes) {
      add(new InsnNode(opcode));
    }
    return this;
  }

  public Code line(int number) {
    LabelNode start = new LabelNode();
    return number > 0 ? add(start).add(new LineNumberNode(number, start)) : this;
  }

  public Code jump(int opcode, LabelNode target) {
    return add(new JumpInsnNode(opcode, target));
  }

  /** Jumps on the int on the stack: {@code first} to the first target, and so on. */
  public Code tableSwitch(int first, List<LabelNode> targets, LabelNode otherwise) {
    if (targets.isEmpty()) {
      return op(POP).jump(GOTO, otherwise);
    }
    LabelNode[] labels = targets.toArray(LabelNode[]::new);
    return add(new TableSwitchInsnNode(first, first + labels.length - 1, otherwise, labels));
  }

  public Code push(int value) {
    boolean isShort = value == (short) value;
    return add(isShort ? new IntInsnNode(SIPUSH, value) : new LdcInsnNode(value));
  }

  public Code constant(Object value) {
    return add(new LdcInsnNode(value));
  }

  /** Pushes zero, false or null, or nothing for void. */
  public Code zero(Type type) {
    return switch (type.getSort()) {
      case Type.VOID -> this;
      case Type.LONG -> op(LCONST_0);
      case Type.FLOAT -> op(FCONST_0);
      case Type.DOUBLE -> op(DCONST_0);
      case Type.OBJECT, Type.ARRAY -> op(ACONST_NULL);
      default -> op(ICONST_0);
    };
  }

  public Code pop(Type type) {
    return type.getSize() == 0 ? this : op(type.getSize() == 1 ? POP : POP2);
  }

  public Code self() {
    return load(OBJECT, 0);
  }

  public Code load(Type type, int slot) {
    return add(new VarInsnNode(type.getOpcode(ILOAD), slot));
  }

  public Code store(Type type, int slot) {
    return add(new VarInsnNode(type.getOpcode(ISTORE), slot));
  }

  /** Pushes consecutive locals. */
  public Code loadAll(Type[] types, int firstSlot) {
    for (int i = 0; i < types.length; i++) {
      load(types[i], firstSlot + slotOf(types, i));
    }
    return this;
  }

  /** Pops into consecutive locals, the top of the stack into the last. */
  public Code storeAll(Type[] types, int firstSlot) {
    for (int i = types.length - 1; i >= 0; i--) {
      store(types[i], firstSlot + slotOf(types, i));
    }
    return this;
  }

  /** The slots that the types before {@code index} take up. */
  public static int slotOf(Type[] types, int index) {
    return Arrays.stream(types, 0, index).mapToInt(Type::getSize).sum();
  }

  public Code returnValue(Type type) {
    return op(type.getOpcode(IRETURN));
  }

  public Code field(int opcode, String owner, String name, Type type) {
    return add(new FieldInsnNode(opcode, owner, name, type.getDescriptor()));
  }

  public Code allocate(String className) {
    return add(new TypeInsnNode(NEW, className)).op(DUP);
  }

  public Code construct(String className, Type... parameters) {
    String descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, parameters);
    return add(new MethodInsnNode(INVOKESPECIAL, className, "<init>", descriptor));
  }

  public Code invoke(int opcode, ClassNode owner, String name, String descriptor) {
    boolean isInterface = (owner.access & ACC_INTERFACE) != 0;
    int fitting = opcode == INVOKEVIRTUAL && isInterface ? INVOKEINTERFACE : opcode;
    return add(new MethodInsnNode(fitting, owner.name, name, descriptor, isInterface));
  }

  /** Calls the superclass's method, from a method of that class. */
  public Code invokeSuper(ClassNode type, String name, String descriptor) {
    return add(new MethodInsnNode(INVOKESPECIAL, type.superName, name, descriptor));
  }

  /** Calls the one public method of that name that a class of the runtime declares. */
  public Code call(Class<?> owner, String name) {
    MethodInsnNode call =
        RUNTIME_CALLS.computeIfAbsent(List.of(owner, name), _ -> findCall(owner, name));
    return add(new MethodInsnNode(call.getOpcode(), call.owner, call.name, call.desc));
  }

  private static MethodInsnNode findCall(Class<?> owner, String name) {
    var named =
        Arrays.stream(owner.getDeclaredMethods())
            .filter(
                method -> method.getName().equals(name) && Modifier.isPublic(method.getModifiers()))
            .toList();
    if (named.size() != 1) {
      throw new IllegalArgumentException(owner + " has " + named.size() + " methods " + name);
    }
    var method = named.getFirst();
    int opcode =
        Modifier.isStatic(method.getModifiers())
            ? INVOKESTATIC
            : owner.isInterface() ? INVOKEINTERFACE : INVOKEVIRTUAL;
    String descriptor = Type.getMethodDescriptor(method);
    return new MethodInsnNode(opcode, Type.getInternalName(owner), name, descriptor);
  }

  /** Pushes the current {@link Execution}. */
  public Code execution() {
    return call(Execution.class, "current");
  }

  /** Jumps with {@code IFNE} if the last call suspended, or with {@code IFEQ} if it did not. */
  public Code jumpOnSuspended(int opcode, LabelNode target) {
    execution().field(GETFIELD, EXECUTION, "suspended", Type.BOOLEAN_TYPE);
    return jump(opcode, target);
  }

  public Code cast(Type type) {
    return type.equals(OBJECT) ? this : add(new TypeInsnNode(CHECKCAST, type.getInternalName()));
  }

  /** Turns a value into an object, and void into null. */
  public Code box(Type type) {
    if (type.getSort() == Type.VOID) {
      return op(ACONST_NULL);
    } else if (Types.isReference(type)) {
      return this;
    }
    Type box = Types.boxOf(type);
    String descriptor = Type.getMethodDescriptor(box, type);
    return add(new MethodInsnNode(INVOKESTATIC, box.getInternalName(), "valueOf", descriptor));
  }

  /** The reverse of {@link #box}. */
  public Code unbox(Type type) {
    if (type.getSort() == Type.VOID) {
      return op(POP);
    } else if (Types.isReference(type)) {
      return cast(type);
    }
    Type box = Types.boxOf(type);
    String name = type.getClassName() + "Value";
    return cast(box)
        .add(new MethodInsnNode(INVOKEVIRTUAL, box.getInternalName(), name, "()" + type));
  }
}
