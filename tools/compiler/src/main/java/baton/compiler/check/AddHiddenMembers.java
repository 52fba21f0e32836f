package baton.compiler.check;

import static org.objectweb.asm.Opcodes.ACC_PRIVATE;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.ICONST_0;
import static org.objectweb.asm.Opcodes.ICONST_1;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.INVOKEINTERFACE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.INVOKEVIRTUAL;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.LCONST_0;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.Workflow;
import baton.abi.run.TimersAndEffects;
import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.OptIns;
import baton.compiler.application.Substitutes;
import baton.compiler.code.Code;
import baton.compiler.runs.RunCalls;
import baton.steps.calls.HiddenMembers;
import java.lang.classfile.ClassSignature;
import java.lang.classfile.Signature;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Gives each entity class that is {@code Timed}, a {@code Sender}, {@code Deletable} or a run the
 * fields and methods for it, as plain code. It comes before the other checks and all later stages,
 * so these are checked, and get gates, write barriers and codecs, as if the user had written them.
 * Other classes are left alone.
 */
final class AddHiddenMembers {
  private static final String OUTBOX_CLASS = Substitutes.PACKAGE + "Outbox";
  private static final Type OUTBOX = Type.getObjectType(OUTBOX_CLASS);
  private static final String VOID = "Ljava/lang/Void;";

  /** Enough for every method here. */
  private static final int STACK_AND_LOCALS = 6;

  private final ClassNode entity;
  private final boolean isRun;
  private final RunCalls runCalls;

  private AddHiddenMembers(ClassNode entity, Hierarchy hierarchy) {
    this.entity = entity;
    isRun = hierarchy.isSubtype(entity.name, OptIns.RUN);
    runCalls = new RunCalls(hierarchy);
  }

  static void run(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    OptIns optIns = new OptIns(application);
    optIns
        .firstEntitiesImplementing(OptIns.TIMED)
        .forEach(type -> new AddHiddenMembers(type, hierarchy).addTimer());
    optIns
        .firstEntitiesImplementing(OptIns.DELETABLE)
        .forEach(type -> new AddHiddenMembers(type, hierarchy).addDelete());
    List<ClassNode> senders = optIns.firstEntitiesImplementing(OptIns.SENDER);
    for (ClassNode sender : senders) {
      AddHiddenMembers members = new AddHiddenMembers(sender, hierarchy);
      members.addOutbox(!optIns.implementing(OptIns.HTTP_EFFECT).isEmpty());
      members.addAnswer(/* isVoid= */ false);
      members.addAnswer(/* isVoid= */ true);
    }
    if (!senders.isEmpty()) {
      optIns
          .implementing(OptIns.EFFECT)
          .forEach(effect -> addAnswerForm(effect, optIns.answerSignature(effect)));
    }
    optIns
        .firstEntitiesImplementing(OptIns.RUN)
        .forEach(type -> new AddHiddenMembers(type, hierarchy).addRunMembers());
    if (usesAnIndex(application)) {
      new AddHiddenMembers(application.find(Substitutes.INDEX_NODE), hierarchy).addRenewal();
    }
    hierarchy.forgetAnswers();
  }

  private static boolean usesAnIndex(Application application) {
    return application.classes().stream()
        .flatMap(type -> type.methods.stream())
        .flatMap(method -> Arrays.stream(method.instructions.toArray()))
        .anyMatch(each -> each instanceof MethodInsnNode call && call.owner.equals("baton/Index"));
  }

  private void addRenewal() {
    Code renew = new Code().self().invoke(INVOKEVIRTUAL, entity, "renewAllFences", "()Z");
    defineWorkflow(renew.op(IRETURN), HiddenMembers.RENEW_FENCES, "()Z");
  }

  private void addRunMembers() {
    defineWorkflow(
        runCalls.add(new Code().self(), "batonWake").op(IRETURN), HiddenMembers.WAKE, "()Z");

    Code cancel = runCalls.add(new Code().self().load(Type.BOOLEAN_TYPE, 1), "batonCancel");
    defineWorkflow(cancel.op(IRETURN), HiddenMembers.RUN_CANCEL, "(Z)Z").visitParameter("force", 0);

    // The result gets its JSON form from the map's type of values, which a string ignores.
    Code read = runCalls.add(new Code().self(), "batonStatus").op(ARETURN);
    MethodNode status = define(read, HiddenMembers.RUN_STATUS, "()Ljava/util/Map;");
    status.signature = "()Ljava/util/Map<Ljava/lang/String;" + ownResultSignature() + ">;";
    status.visitAnnotation(Type.getDescriptor(Workflow.class), true).visit("readOnly", true);

    Code lastId =
        outbox(new Code().self(), GETFIELD).add(callOfOutbox("lastId", Code.STRING, OUTBOX));
    define(lastId.op(ARETURN), "batonLastEffectId", "()Ljava/lang/String;");
    Code hasEffects = outbox(new Code().self(), GETFIELD).call(Objects.class, "nonNull");
    define(hasEffects.op(IRETURN), "batonHasEffects", "()Z");
  }

  /** It may be a type variable of the class, which a subclass fills in. */
  private String ownResultSignature() {
    return entity.signature != null
            && entity.superName.equals(OptIns.RUN)
            && ClassSignature.parseFrom(entity.signature).superclassSignature().typeArgs()
                instanceof List<Signature.TypeArg> arguments
            && !arguments.isEmpty()
        ? ((Signature.TypeArg.Bounded) arguments.getFirst()).boundType().signatureString()
        : Code.OBJECT.getDescriptor();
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
    Code code = isRun ? runCalls.add(new Code().self(), "batonRequireEnded") : new Code();
    define(code.call(TimersAndEffects.class, "delete").op(RETURN), "delete", "()V");
  }

  private void addOutbox(boolean hasHttpEffects) {
    entity.fields.add(
        new FieldNode(ACC_PRIVATE, HiddenMembers.OUTBOX, OUTBOX.getDescriptor(), null, null));
    // The key and the JSON come first, since a method of the effect may itself send one.
    Code send = new Code().load(Code.OBJECT, 1).call(TimersAndEffects.class, "requireSendable");
    send.load(Code.OBJECT, 1)
        .add(
            new MethodInsnNode(
                INVOKEINTERFACE, OptIns.EFFECT, "idempotencyKey", "()Ljava/lang/String;"))
        .call(TimersAndEffects.class, "keyAsSent")
        .store(Code.STRING, 2);
    send.load(Code.OBJECT, 1);
    if (hasHttpEffects) {
      String descriptor = Type.getMethodDescriptor(Code.STRING, Code.OBJECT);
      send.add(
          new MethodInsnNode(
              INVOKESTATIC, Substitutes.PACKAGE + "HttpEffects", "bodyOf", descriptor));
    } else {
      send.call(TimersAndEffects.class, "jsonOf");
    }
    send.store(Code.STRING, 3);
    outbox(send.self().self(), GETFIELD).load(Code.OBJECT, 1);
    send.load(Code.STRING, 2).load(Code.STRING, 3);
    send.add(callOfOutbox("add", OUTBOX, OUTBOX, Code.OBJECT, Code.STRING, Code.STRING));
    define(outbox(send, PUTFIELD).op(RETURN), "send", "(Lbaton/Effect;)V");
  }

  private void addAnswer(boolean isVoid) {
    LabelNode isPending = new LabelNode();
    Code code = outbox(new Code().self(), GETFIELD).load(Code.STRING, 1);
    code.add(callOfOutbox("take", Code.OBJECT, OUTBOX, Code.STRING)).store(Code.OBJECT, 3);
    code.load(Code.OBJECT, 3).jump(IFNONNULL, isPending).op(ICONST_0, IRETURN).add(isPending);
    outbox(code.self().self(), GETFIELD).add(callOfOutbox("unlessEmpty", OUTBOX, OUTBOX));
    outbox(code, PUTFIELD);
    if (isRun) {
      runCalls.add(pushAnswer(code.self().load(Code.STRING, 1), isVoid), "batonAnswered");
    }
    pushAnswer(code.load(Code.OBJECT, 3).cast(Type.getObjectType(OptIns.EFFECT)), isVoid)
        .add(
            new MethodInsnNode(
                INVOKEINTERFACE, OptIns.EFFECT, "onAnswer", "(Ljava/lang/Object;)V"));
    code.op(ICONST_1, IRETURN);
    if (isVoid) {
      defineWorkflow(code, HiddenMembers.TAKE_EMPTY_ANSWER, "(Ljava/lang/String;)Z");
    } else {
      defineWorkflow(code, HiddenMembers.TAKE_ANSWER, "(Ljava/lang/String;Ljava/lang/Object;)Z");
    }
  }

  private static void addAnswerForm(ClassNode effect, String answerSignature) {
    boolean isVoid = answerSignature.equals(VOID);
    String signature = "(Ljava/lang/String;" + (isVoid ? "" : answerSignature) + ")V";
    String descriptor = signature.replaceFirst("<.*>", "");
    String name = HiddenMembers.ANSWER + Application.simpleName(effect);
    MethodNode method =
        new Code().op(RETURN).define(effect, ACC_PUBLIC | ACC_STATIC, name, descriptor);
    method.visitMaxs(STACK_AND_LOCALS, STACK_AND_LOCALS);
    method.visitAnnotation(Type.getDescriptor(Workflow.class), true);
    method.signature = signature.equals(descriptor) ? null : signature;
    method.visitParameter("id", 0);
    if (!isVoid) {
      method.visitParameter("answer", 0);
    }
  }

  private static Code pushAnswer(Code code, boolean isVoid) {
    return isVoid ? code.op(ACONST_NULL) : code.load(Code.OBJECT, 2);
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
