package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.IRETURN;
import static org.objectweb.asm.Opcodes.PUTFIELD;
import static org.objectweb.asm.Opcodes.RETURN;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * Java's rule for a local variable, applied to one field of one object: a method must assign it on
 * every path, before anything may read it. What the field held before then cannot show.
 */
final class DefiniteAssignment {
  /** Marks the slots that surely hold that object. */
  private static final BasicValue SUBJECT = new BasicValue(Type.getObjectType("subject"));

  /** A method that gets the object in that local variable. */
  private record Entry(Method method, int local) {}

  private final Application application;
  private final Hierarchy hierarchy;
  private final Field field;

  /** An entry that is still being judged counts as not assigning, which ends a recursion. */
  private final Map<Entry, Boolean> verdicts = new HashMap<>();

  DefiniteAssignment(Application application, Field field) {
    this.application = application;
    this.field = field;
    hierarchy = application.hierarchy();
  }

  /** Whether the instance method does so for its own object, itself or through what it calls. */
  boolean holdsIn(Method method) {
    return holdsFrom(new Entry(method, 0));
  }

  private boolean holdsFrom(Entry entry) {
    if (verdicts.putIfAbsent(entry, false) == null) {
      verdicts.put(entry, judge(new MethodFlow(entry.method, hierarchy), framesOf(entry)));
    }
    return verdicts.get(entry);
  }

  private boolean judge(MethodFlow flow, Frame<BasicValue>[] frames) {
    List<AbstractInsnNode> code = flow.instructions();
    return MethodFlow.reachedFrom(
            List.of(0),
            at -> assigns(code.get(at), frames[at]) ? flow.handlers(at) : flow.targets(at))
        .stream()
        .filter(at -> !assigns(code.get(at), frames[at]))
        .mapToObj(code::get)
        .noneMatch(early -> returns(early) || mayRead(early));
  }

  private boolean assigns(AbstractInsnNode instruction, Frame<BasicValue> frame) {
    if (instruction instanceof FieldInsnNode access) {
      return access.getOpcode() == PUTFIELD
          && field.equals(hierarchy.resolve(access))
          && SUBJECT.equals(frame.getStack(frame.getStackSize() - 2));
    } else if (instruction instanceof MethodInsnNode call) {
      int local = 0;
      int size = frame.getStackSize();
      for (int i = size - Instructions.operandCount(call); i < size; i++) {
        if (SUBJECT.equals(frame.getStack(i))) {
          return holdsInAll(hierarchy.targets(call), local);
        }
        local += frame.getStack(i).getSize();
      }
    }
    return false;
  }

  private boolean holdsInAll(List<Method> targets, int local) {
    return !targets.isEmpty()
        && targets.stream().allMatch(target -> holdsFrom(new Entry(target, local)));
  }

  private static boolean returns(AbstractInsnNode instruction) {
    return instruction.getOpcode() >= IRETURN && instruction.getOpcode() <= RETURN;
  }

  private boolean mayRead(AbstractInsnNode instruction) {
    return new CodeReach(application, List.of(instruction)).read.contains(field);
  }

  private static Frame<BasicValue>[] framesOf(Entry entry) {
    BasicInterpreter marking =
        new BasicInterpreter(ASM9) {
          @Override
          public BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            return local == entry.local ? SUBJECT : newValue(type);
          }
        };
    try {
      return new Analyzer<>(marking)
          .analyzeAndComputeMaxs(entry.method.owner().name, entry.method.node());
    } catch (AnalyzerException e) {
      throw new IllegalStateException("the code of " + entry.method + " is not valid", e);
    }
  }
}
