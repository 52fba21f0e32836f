package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.Workflow;
import baton.abi.run.TimersAndEffects;
import baton.compiler.application.Application;
import baton.compiler.application.OptIns;
import baton.compiler.application.Substitutes;
import baton.compiler.code.Code;
import baton.compiler.code.Types;
import baton.steps.calls.HiddenMembers;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives each entity class that is {@code Timed}, a {@code Sender} or {@code Deletable} the fields
 * and methods for it, as plain code. It comes before the other checks and all later stages, so
 * these are checked, and get gates, write barriers and codecs, as if the user had written them.
 * Other classes are left alone.
 */
final class AddHiddenMembers {
  private static final String OUTBOX_CLASS = Substitutes.PACKAGE + "Outbox";
  private static final Type OUTBOX = Type.getObjectType(OUTBOX_CLASS);
  private static final String VOID = "Ljava/lang/Void;";

  /** Enough for every method here. */
  private static final int STACK_AND_LOCALS = 6;

  private final ClassNode entity;

  private AddHiddenMembers(ClassNode entity) {
    this.entity = entity;
  }

  static void run(Application application) {
    OptIns optIns = new OptIns(application);
    optIns
        .firstEntitiesImplementing(OptIns.TIMED)
        .forEach(type -> new AddHiddenMembers(type).addTimer());
    optIns
        .firstEntitiesImplementing(OptIns.DELETABLE)
        .forEach(type -> new AddHiddenMembers(type).addDelete());
    for (ClassNode sender : optIns.firstEntitiesImplementing(OptIns.SENDER)) {
      AddHiddenMembers members = new AddHiddenMembers(sender);
      members.addOutbox();
      for (ClassNode effect : optIns.implementing(OptIns.EFFECT)) {
        members.addAnswer(effect, optIns.answerSignature(effect));
      }
    }
    application.hierarchy().forgetAnswers();
  }

  private void addTimer() {
    entity.fields.add(new FieldNode(ACC_PRIVATE, HiddenMembers.TIMER, "J", null, null));
    Code set = new Code().self().load(Code.OBJECT, 1).call(TimersAndEffects.class, "timerFor");
    define(timer(set, PUTFIELD).op(RETURN), "wakeAt", "(Ljava/time/Instant;)V");
    Code cancel = new Code().self().call(TimersAndEffects.class, "noTimer");
    define(timer(cancel, PUTFIELD).op(RETURN), "cancelWake", "()V");

    LabelNode isDue = new LabelNode();
    Code wake = timer(new Code().self(), GETFIELD).call(TimersAndEffects.class, "isDue");
    wake.jump(IFNE, isDue).op(ICONST_0, IRETURN).add(isDue);
    timer(wake.self().op(LCONST_0), PUTFIELD).self().invoke(INVOKEVIRTUAL, entity, "wake", "()V");
    defineWorkflow(wake.op(ICONST_1, IRETURN), HiddenMembers.WAKE, "()Z");
  }

  private void addDelete() {
    define(new Code().call(TimersAndEffects.class, "delete").op(RETURN), "delete", "()V");
  }

  private void addOutbox() {
    entity.fields.add(
        new FieldNode(ACC_PRIVATE, HiddenMembers.OUTBOX, OUTBOX.getDescriptor(), null, null));
    // The JSON comes first, since an accessor of the effect may itself send one.
    Code send =
        new Code()
            .load(Code.OBJECT, 1)
            .call(TimersAndEffects.class, "jsonOf")
            .store(Code.STRING, 2);
    outbox(send.self().self(), GETFIELD).load(Code.OBJECT, 1).load(Code.STRING, 2);
    send.add(callOfOutbox("add", OUTBOX, OUTBOX, Code.OBJECT, Code.STRING));
    define(outbox(send, PUTFIELD).op(RETURN), "send", "(Lbaton/Effect;)V");
  }

  private void addAnswer(ClassNode effect, String answerSignature) {
    effect.access |= ACC_PUBLIC; // The sender may be in another package.
    boolean isVoid = answerSignature.equals(VOID);
    LabelNode isPending = new LabelNode();
    Code code = outbox(new Code().self(), GETFIELD).load(Code.STRING, 1);
    code.add(callOfOutbox("take", Code.OBJECT, OUTBOX, Code.STRING)).store(Code.OBJECT, 3);
    code.load(Code.OBJECT, 3).jump(IFNONNULL, isPending).op(ICONST_0, IRETURN).add(isPending);
    outbox(code.self().self(), GETFIELD).add(callOfOutbox("unlessEmpty", OUTBOX, OUTBOX));
    outbox(code, PUTFIELD).load(Code.OBJECT, 3).cast(Types.of(effect));
    (isVoid ? code.op(ACONST_NULL) : code.load(Code.OBJECT, 2))
        .invoke(INVOKEVIRTUAL, effect, "onAnswer", "(Ljava/lang/Object;)V");

    String signature = "(Ljava/lang/String;" + (isVoid ? "" : answerSignature) + ")Z";
    String descriptor = signature.replaceFirst("<.*>", "");
    MethodNode method =
        defineWorkflow(
            code.op(ICONST_1, IRETURN),
            HiddenMembers.ANSWER + Application.simpleName(effect),
            descriptor);
    method.signature = signature.equals(descriptor) ? null : signature;
    method.visitParameter("id", 0);
    if (!isVoid) {
      method.visitParameter("answer", 0);
    }
  }

  private Code timer(Code code, int opcode) {
    return code.field(opcode, entity.name, HiddenMembers.TIMER, Type.LONG_TYPE);
  }

  private Code outbox(Code code, int opcode) {
    return code.field(opcode, entity.name, HiddenMembers.OUTBOX, OUTBOX);
  }

  private static MethodInsnNode callOfOutbox(String name, Type result, Type... parameters) {
    return new MethodInsnNode(
        INVOKESTATIC, OUTBOX_CLASS, name, Type.getMethodDescriptor(result, parameters));
  }

  private MethodNode defineWorkflow(Code code, String name, String descriptor) {
    MethodNode method = define(code, name, descriptor);
    method.visitAnnotation(Type.getDescriptor(Workflow.class), true);
    return method;
  }

  private MethodNode define(Code code, String name, String descriptor) {
    MethodNode method = code.define(entity, ACC_PUBLIC, name, descriptor);
    method.visitMaxs(STACK_AND_LOCALS, STACK_AND_LOCALS);
    return method;
  }
}
