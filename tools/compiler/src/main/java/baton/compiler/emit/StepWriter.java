package baton.compiler.emit;

import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.ACONST_NULL;
import static org.objectweb.asm.Opcodes.ARETURN;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IFEQ;
import static org.objectweb.asm.Opcodes.IFNE;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.abi.run.Execution;
import baton.abi.run.Frame;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.liveness.LiveValue;
import baton.compiler.route.Route;
import baton.compiler.split.Split;
import baton.compiler.split.SplitMethod;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Writes the steps of one method. The method itself gains only a test after each remote call: if
 * that suspended, it saves its live values in a frame and returns. So local calls allocate nothing.
 * The later steps are in one static copy of the method, which starts by restoring a frame and
 * jumping to its split. Saving and restoring lie outside every try block, but the answer is taken
 * inside, so that a remote exception meets the same handlers as a local one.
 */
public final class StepWriter {
  private static final String RESUME_DESCRIPTOR =
      Type.getMethodDescriptor(Code.OBJECT, Type.getType(Frame.class), Type.INT_TYPE);

  private final Method method;
  private final List<Split> splits;
  private final List<FrameClass> frames;
  private final int scratchSlot;

  private StepWriter(SplitMethod split, FrameClasses classes) {
    method = split.method();
    splits = split.splits().stream().filter(Split::hasFrame).toList();
    frames = splits.stream().map(each -> classes.forSplit(method, each)).toList();
    scratchSlot = Math.max(2, Instructions.freeSlot(method.node()));
  }

  /** Returns the method that holds the later steps, if there are any. */
  public static Optional<MethodNode> write(SplitMethod method, FrameClasses classes) {
    for (Split split : method.splits()) {
      if (split.route() instanceof Route.Blocks) {
        method.method().node().instructions.insert(split.call(), await(split).instructions());
      } else if (split.route() instanceof Route.Tail && split.line() > 0) {
        Code mark = new Code().execution().push(classes.placeOfTailCall(method.method(), split));
        mark.call(Execution.class, "afterTailCall");
        method.method().node().instructions.insert(split.call(), mark.instructions());
      }
    }
    StepWriter writer = new StepWriter(method, classes);
    return writer.splits.isEmpty() ? Optional.empty() : Optional.of(writer.writeSteps());
  }

  private static Code await(Split split) {
    LabelNode answered = new LabelNode();
    Code code = new Code().jumpOnSuspended(IFEQ, answered).pop(resultOf(split));
    return code.execution().call(Execution.class, "await").unbox(resultOf(split)).add(answered);
  }

  private MethodNode writeSteps() {
    Map<AbstractInsnNode, AbstractInsnNode> copies = new IdentityHashMap<>();
    MethodNode resume = copyAsResume(copies);
    Type returned = Type.getReturnType(method.node().desc);
    List<LabelNode> restores = splits.stream().map(_ -> new LabelNode()).toList();
    Code entry = new Code().load(Code.OBJECT, 0).store(Code.OBJECT, scratchSlot);
    entry.load(Type.INT_TYPE, 1).tableSwitch(0, restores, restores.getFirst());
    for (int step = 0; step < splits.size(); step++) {
      Split split = splits.get(step);
      Code test = testForSuspension(method.node(), step, returned);
      method.node().instructions.insert(split.call(), test.instructions());

      LabelNode answer = new LabelNode();
      LabelNode rest = new LabelNode();
      Code join = testForSuspension(resume, step, Code.OBJECT).jump(GOTO, rest).add(answer);
      join.execution().call(Execution.class, "answer").unbox(resultOf(split)).add(rest);
      resume.instructions.insert(copies.get(split.call()), join.instructions());
      restore(entry.add(restores.get(step)), step).jump(GOTO, answer);

      Code run = new Code().self().push(step);
      frames
          .get(step)
          .resumeWith(run.invoke(INVOKESTATIC, method.owner(), resume.name, resume.desc));
    }
    resume.instructions.insert(entry.instructions());
    method.owner().methods.add(resume);
    return resume;
  }

  private MethodNode copyAsResume(Map<AbstractInsnNode, AbstractInsnNode> copies) {
    MethodNode original = method.node();
    String name = original.name + "$resume" + frames.getFirst().site();
    int access = ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC;
    MethodNode resume = new MethodNode(access, name, RESUME_DESCRIPTOR, null, null);
    Map<LabelNode, LabelNode> labels = Instructions.newLabels(original);
    for (AbstractInsnNode instruction : original.instructions) {
      if (Instructions.isReturn(instruction)) {
        Code boxed = new Code().box(Type.getReturnType(original.desc)).op(ARETURN);
        resume.instructions.add(boxed.instructions());
      } else {
        copies.put(instruction, instruction.clone(labels));
        resume.instructions.add(copies.get(instruction));
      }
    }
    for (TryCatchBlockNode block : original.tryCatchBlocks) {
      resume.tryCatchBlocks.add(
          new TryCatchBlockNode(
              labels.get(block.start),
              labels.get(block.end),
              labels.get(block.handler),
              block.type));
    }
    return resume;
  }

  /** Appends the code that saves the frame to {@code target}, and returns the jump to it. */
  private Code testForSuspension(MethodNode target, int step, Type returned) {
    Split split = splits.get(step);
    LabelNode suspended = new LabelNode();
    Code save = new Code().add(suspended).line(split.line()).pop(resultOf(split));
    Map<LiveValue, Integer> slots = new IdentityHashMap<>();
    int free = scratchSlot;
    for (LiveValue value : split.live().reversed()) {
      slots.put(value, value.isOperand() ? free : value.local());
      if (value.isOperand()) {
        save.store(value.slot().type(), free);
        free += value.slot().getSize();
      }
    }
    List<LiveValue> saved = split.saved();
    save.execution();
    frames
        .get(step)
        .create(save, i -> save.load(saved.get(i).slot().type(), slots.get(saved.get(i))));
    save.call(Execution.class, "push").zero(returned).returnValue(returned);
    target.instructions.add(save.instructions());
    return new Code().jumpOnSuspended(IFNE, suspended);
  }

  private Code restore(Code code, int step) {
    FrameClass frame = frames.get(step);
    code.load(Code.OBJECT, scratchSlot).cast(frame.type()).store(Code.OBJECT, scratchSlot);
    int field = 0;
    for (LiveValue value : splits.get(step).live()) {
      if (value.isSaved()) {
        frame.read(code.load(Code.OBJECT, scratchSlot), field++);
      } else {
        code.op(ACONST_NULL);
      }
      if (!value.isOperand()) {
        code.store(value.slot().type(), value.local());
      }
    }
    return code;
  }

  private static Type resultOf(Split split) {
    return Type.getReturnType(split.call().desc);
  }
}
