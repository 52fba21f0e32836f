package baton.compiler.state;

import static org.objectweb.asm.Opcodes.*;
import static org.objectweb.asm.Opcodes.AASTORE;
import static org.objectweb.asm.Opcodes.ANEWARRAY;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESPECIAL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.values.Barriers;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.ReachingDefinitions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Puts a write barrier before every write to an array, and before every call of a JDK method that
 * writes to one, such as {@code Arrays.sort}.
 */
public final class ArrayBarriers {
  private static final String BARRIERS = Type.getInternalName(Barriers.class);
  private static final Map<Integer, String> STORES =
      Map.of(
          IASTORE, "([III)V",
          LASTORE, "([JIJ)V",
          FASTORE, "([FIF)V",
          DASTORE, "([DID)V",
          CASTORE, "([CII)V",
          SASTORE, "([SII)V",
          AASTORE, "([Ljava/lang/Object;ILjava/lang/Object;)V",
          BASTORE, "(Ljava/lang/Object;II)V");

  private enum Extent {
    WHOLE,
    /** The two parameters after the array are the start and the end. */
    FROM_TO,
    /** The two parameters after the array are the start and the length. */
    FROM_LENGTH
  }

  /** A JDK method, matched as {@code owner.name(descriptor)}, that writes to an argument. */
  private record Writer(Pattern call, int parameter, Extent extent, boolean storesNewValues) {
    Writer(String call, int parameter, Extent extent, boolean storesNewValues) {
      this(Pattern.compile(call + ".*"), parameter, extent, storesNewValues);
    }
  }

  private static final String ARRAYS = "java/util/Arrays\\.";
  private static final String RANGE = "\\(\\[(.|L[^;]*;)II";
  private static final List<Writer> WRITERS =
      List.of(
          new Writer("java/lang/System\\.arraycopy", 2, Extent.FROM_LENGTH, true),
          new Writer(ARRAYS + "fill" + RANGE + "[^)]", 0, Extent.FROM_TO, true),
          new Writer(ARRAYS + "(sort|parallelSort)" + RANGE, 0, Extent.FROM_TO, false),
          new Writer(ARRAYS + "(sort|parallelSort)", 0, Extent.WHOLE, false),
          new Writer(ARRAYS + "(fill|setAll|parallel[A-Za-z]*)\\(", 0, Extent.WHOLE, true),
          new Writer(".*\\.toArray\\(\\[Ljava/lang/Object;\\)", 0, Extent.WHOLE, true),
          new Writer(".*\\.nextBytes\\(\\[B", 0, Extent.WHOLE, false),
          new Writer(".*\\.get(Chars|Bytes)\\(II\\[", 2, Extent.WHOLE, false),
          new Writer(".*\\.read(Fully|NBytes)?\\(\\[[BC]", 0, Extent.WHOLE, false),
          new Writer("java/nio/ByteBuffer\\.get\\(\\[B", 0, Extent.WHOLE, false),
          new Writer("java/lang/Character\\.toChars\\(I\\[", 1, Extent.WHOLE, false),
          new Writer("java/util/Base64\\$.*code\\(\\[B\\[B", 1, Extent.WHOLE, false),
          new Writer("java/security/MessageDigest\\.digest\\(\\[BII", 0, Extent.WHOLE, false));

  /** The JDK's methods whose result, if it is an array, is always a new one. */
  private static final Set<String> MAKERS =
      Set.of("clone", "copyOf", "copyOfRange", "split", "toCharArray", "getBytes");

  private final Application application;
  private final Method method;
  private final MethodNode code;
  private ReachingDefinitions origins;

  private ArrayBarriers(Application application, Method method) {
    this.application = application;
    this.method = method;
    code = method.node();
  }

  public static void insert(Application application) {
    application.methods().stream()
        .filter(method -> !method.isStaticInitialiser())
        .forEach(method -> new ArrayBarriers(application, method).insert());
  }

  private void insert() {
    List<AbstractInsnNode> instructions = List.of(code.instructions.toArray());
    if (instructions.stream().anyMatch(each -> STORES.containsKey(each.getOpcode()))) {
      origins = new ReachingDefinitions(method, false);
    }
    int firstSlot = Instructions.freeSlot(code);
    for (AbstractInsnNode instruction : instructions) {
      int opcode = instruction.getOpcode();
      if (STORES.containsKey(opcode) && !isInitialiser(instruction)) {
        String name = opcode == BASTORE ? "storeByte" : "store";
        code.instructions.set(instruction, barrier(name, STORES.get(opcode)));
      } else if (makesObjectWithoutConstructor(instruction)) {
        code.instructions.insert(
            instruction, new Code().op(DUP).call(Barriers.class, "born").instructions());
      } else if (instruction instanceof MethodInsnNode call && isUseOfADigest(call)) {
        guardDigest(call, firstSlot);
        guard(call, firstSlot);
      } else if (instruction instanceof MethodInsnNode call && call.desc.matches(".*[\\[;].*")) {
        guard(call, firstSlot);
      }
    }
  }

  /**
   * Whether this store is part of {@code new int[] {...}}. Nothing else refers to that array yet,
   * so it needs no barrier.
   */
  private boolean isInitialiser(AbstractInsnNode store) {
    Set<AbstractInsnNode> makers = origins.ofOperand(store, 2);
    return makers.equals(origins.ofOperand(store, 3))
        && makers.stream()
            .allMatch(maker -> maker.getOpcode() == NEWARRAY || maker.getOpcode() == ANEWARRAY);
  }

  private static boolean makesObjectWithoutConstructor(AbstractInsnNode instruction) {
    int opcode = instruction.getOpcode();
    if (!(instruction instanceof MethodInsnNode call)) {
      return opcode == NEWARRAY || opcode == ANEWARRAY || opcode == MULTIANEWARRAY;
    }
    boolean givesArray = Type.getReturnType(call.desc).getSort() == Type.ARRAY;
    return call.owner.startsWith("[")
        ? call.name.equals("clone")
        : call.owner.startsWith("java/")
            && MAKERS.contains(call.name)
            && (givesArray || opcode == INVOKESPECIAL);
  }

  private void guard(MethodInsnNode call, int firstSlot) {
    String signature = call.owner + "." + call.name + call.desc;
    Writer writer =
        WRITERS.stream()
            .filter(each -> each.call.matcher(signature).matches())
            .findFirst()
            .orElse(null);
    if (writer == null || isOwn(call)) {
      return;
    }
    Type[] parameters = Type.getArgumentTypes(call.desc);
    int arraySlot = firstSlot + Code.slotOf(parameters, writer.parameter);
    Code before = range(new Code().storeAll(parameters, firstSlot), arraySlot, writer.extent);
    before
        .call(Barriers.class, writer.storesNewValues ? "beforeReplacing" : "beforeWriting")
        .loadAll(parameters, firstSlot);
    code.instructions.insertBefore(call, before.instructions());
    if (writer.storesNewValues || takesFunction(call)) {
      addFinally(call, () -> after(call, writer, arraySlot));
    }
  }

  private static boolean takesFunction(MethodInsnNode call) {
    return call.desc.contains("Comparator") || call.desc.contains("/function/");
  }

  private static Code after(MethodInsnNode call, Writer writer, int arraySlot) {
    Code after = new Code();
    if (writer.storesNewValues) {
      range(after, arraySlot, writer.extent).call(Barriers.class, "afterWriting");
    }
    if (takesFunction(call)) {
      // The barrier is repeated after the call. A function that it was given may call other
      // entities, so the call may end in a later visit, whose writes need entries of their own.
      range(after, arraySlot, writer.extent).call(Barriers.class, "beforeWriting");
    }
    return after;
  }

  /**
   * Runs that code after the call, even if it throws: it may have written part of the array by
   * then, and the application may catch the exception and commit. The handler stands next to the
   * call, so the handlers that cover the call also cover its rethrow.
   */
  private void addFinally(MethodInsnNode call, Supplier<Code> after) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();
    LabelNode returned = new LabelNode();
    code.instructions.insertBefore(call, start);
    Code rest = new Code().add(end).jump(GOTO, returned).add(handler);
    rest.op(DUP).call(Barriers.class, "rethrowIfFinal");
    rest.instructions().add(after.get().instructions());
    rest.op(ATHROW).add(returned);
    rest.instructions().add(after.get().instructions());
    code.instructions.insert(call, rest.instructions());
    code.tryCatchBlocks.addFirst(new TryCatchBlockNode(start, end, handler, null));
  }

  private static boolean isUseOfADigest(MethodInsnNode call) {
    return call.owner.equals("java/security/MessageDigest")
        && call.name.matches("update|digest|reset");
  }

  /**
   * A static may hold a {@code MessageDigest} for requests to clone. This aborts a request that
   * changes the static's own.
   */
  private void guardDigest(MethodInsnNode call, int firstSlot) {
    Type[] parameters = Type.getArgumentTypes(call.desc);
    Code check =
        new Code().storeAll(parameters, firstSlot).op(DUP).call(Barriers.class, "requireNotFrozen");
    code.instructions.insertBefore(call, check.loadAll(parameters, firstSlot).instructions());
  }

  private boolean isOwn(MethodInsnNode call) {
    Method declared = application.hierarchy().resolve(call);
    return declared == null || application.contains(declared.owner().name);
  }

  private static Code range(Code code, int arraySlot, Extent extent) {
    code.load(Code.OBJECT, arraySlot);
    if (extent == Extent.WHOLE) {
      return code.push(0).push(Integer.MAX_VALUE);
    }
    code.load(Type.INT_TYPE, arraySlot + 1);
    return extent == Extent.FROM_TO
        ? code.load(Type.INT_TYPE, arraySlot + 2)
        : code.op(DUP).load(Type.INT_TYPE, arraySlot + 2).op(IADD);
  }

  private static MethodInsnNode barrier(String name, String descriptor) {
    return new MethodInsnNode(INVOKESTATIC, BARRIERS, name, descriptor);
  }
}
