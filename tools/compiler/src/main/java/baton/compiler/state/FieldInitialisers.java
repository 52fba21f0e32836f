package baton.compiler.state;

import static org.objectweb.asm.Opcodes.ACC_ENUM;
import static org.objectweb.asm.Opcodes.ACC_PUBLIC;
import static org.objectweb.asm.Opcodes.ACC_STATIC;
import static org.objectweb.asm.Opcodes.ACC_SYNTHETIC;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.INVOKESTATIC;
import static org.objectweb.asm.Opcodes.ISTORE;
import static org.objectweb.asm.Opcodes.PUTFIELD;

import baton.Entity;
import baton.Request;
import baton.abi.codec.HasInitialiser;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.AnnotationVisitor;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Copies each instance field's initialiser into a static method. A deploy that adds the field calls
 * that to learn its value in the objects that are stored already, whose constructors will not run
 * again.
 *
 * <p>Class files do not tell an initialiser from an assignment in a constructor. So a field counts
 * as initialised if every constructor always assigns it something that is not made of parameters.
 */
public final class FieldInitialisers {
  private static final String METHOD_PREFIX = "baton$initial$";

  /** A constructor that calls its superclass's, and so holds the initialisers. */
  private record Constructor(MethodNode node, MethodFlow flow) {}

  private final Application application;
  private final ClassNode type;
  private final List<Constructor> constructors = new ArrayList<>();

  private FieldInitialisers(Application application, ClassNode type) {
    this.application = application;
    this.type = type;
    for (MethodNode method : type.methods) {
      if (method.name.equals("<init>")) {
        MethodFlow flow = new MethodFlow(new Method(type, method), application.hierarchy());
        if (Instructions.calls(method).stream().noneMatch(call -> delegates(call, flow))) {
          constructors.add(new Constructor(method, flow));
        }
      }
    }
  }

  public static void extract(Application application) {
    for (ClassNode type : application.classes()) {
      List<FieldNode> fields =
          type.fields.stream()
              .filter(field -> (field.access & (ACC_STATIC | ACC_SYNTHETIC)) == 0)
              .toList();
      if (!fields.isEmpty() && (type.access & ACC_ENUM) == 0) {
        fields.forEach(new FieldInitialisers(application, type)::extract);
      }
    }
    application.hierarchy().forgetAnswers();
  }

  private boolean delegates(MethodInsnNode call, MethodFlow flow) {
    return call.name.equals("<init>")
        && call.owner.equals(type.name)
        && flow.before(call) != null
        && flow.receiver(call).isThis();
  }

  private void extract(FieldNode field) {
    List<List<AbstractInsnNode>> values =
        constructors.stream().map(constructor -> firstValue(constructor, field)).toList();
    if (values.isEmpty() || values.stream().anyMatch(Objects::isNull)) {
      return;
    }
    AnnotationVisitor annotation =
        field.visitAnnotation(Type.getDescriptor(HasInitialiser.class), true);
    List<AbstractInsnNode> value = values.getFirst();
    if (values.stream().map(FieldInitialisers::textOf).distinct().count() == 1
        && value.stream().allMatch(this::standsAlone)) {
      Map<LabelNode, LabelNode> labels = Instructions.newLabels(constructors.getFirst().node);
      Code code = new Code();
      value.stream()
          .filter(instruction -> instruction.getOpcode() >= 0 || instruction instanceof LabelNode)
          .forEach(instruction -> code.add(instruction.clone(labels)));
      code.returnValue(Type.getType(field.desc))
          .define(
              type,
              ACC_PUBLIC | ACC_STATIC | ACC_SYNTHETIC,
              METHOD_PREFIX + field.name,
              "()" + field.desc);
      annotation.visit("method", METHOD_PREFIX + field.name);
    }
  }

  /** The code of the first value that the field is given, or null if that is no initialiser. */
  private List<AbstractInsnNode> firstValue(Constructor constructor, FieldNode field) {
    MethodFlow flow = constructor.flow;
    for (FieldInsnNode access : Instructions.of(constructor.node, FieldInsnNode.class)) {
      if (access.getOpcode() == PUTFIELD
          && access.owner.equals(type.name)
          && access.name.equals(field.name)
          && flow.before(access) != null
          && flow.operand(access, 1).isThis()) {
        int end = flow.indexOf(access);
        int start = end;
        while (start > 0 && !beginsStatement(flow, start)) {
          start--;
        }
        List<AbstractInsnNode> value = flow.instructions().subList(start + 1, end);
        return isConditional(flow, start, end) || readsLocals(value) ? null : value;
      }
    }
    return null;
  }

  private static boolean beginsStatement(MethodFlow flow, int index) {
    var frame = flow.before(flow.instructions().get(index));
    return frame != null && frame.getStackSize() == 0;
  }

  private static boolean isConditional(MethodFlow flow, int start, int end) {
    return flow.instructions().subList(0, start).stream()
        .anyMatch(
            earlier ->
                Instructions.isReturn(earlier)
                    || Instructions.jumpTargets(earlier).stream()
                        .anyMatch(target -> flow.indexOf(target) > end));
  }

  /**
   * Whether it reads a parameter, a variable of the constructor, or the field as {@code +=} does.
   */
  private static boolean readsLocals(List<AbstractInsnNode> value) {
    Set<Integer> own = new HashSet<>(Set.of(0));
    for (AbstractInsnNode instruction : value) {
      if (instruction instanceof VarInsnNode variable && variable.getOpcode() >= ISTORE) {
        own.add(variable.var);
      } else if (instruction instanceof VarInsnNode variable && !own.contains(variable.var)) {
        return true;
      }
    }
    return value.isEmpty() || value.getFirst().getOpcode() == DUP;
  }

  /**
   * Whether the instruction can run without an object, an entity or a request. This does not look
   * into the methods that it calls. If one of those needs any, the deploy finds out when it runs
   * the initialiser.
   */
  private boolean standsAlone(AbstractInsnNode instruction) {
    return switch (instruction) {
      case VarInsnNode variable -> variable.var != 0;
      case MethodInsnNode call ->
          !call.owner.equals(Type.getInternalName(Request.class))
              && !call.owner.equals(Type.getInternalName(Entity.class))
              && (call.getOpcode() == INVOKESTATIC
                  || !application.hierarchy().isEntity(call.owner));
      default -> true;
    };
  }

  /** Each constructor has its own class for a lambda, so the numbers of those are left out. */
  private static List<String> textOf(List<AbstractInsnNode> value) {
    return value.stream()
        .filter(instruction -> instruction.getOpcode() >= 0)
        .map(instruction -> instruction.getOpcode() + " " + operandOf(instruction))
        .toList();
  }

  private static Object operandOf(AbstractInsnNode instruction) {
    return switch (instruction) {
      case IntInsnNode number -> number.operand;
      case LdcInsnNode constant -> constant.cst;
      case TypeInsnNode named -> named.desc;
      case FieldInsnNode field -> field.owner + "." + field.name;
      case MethodInsnNode call ->
          call.owner.replaceFirst("(\\$\\$Lambda\\$new)\\$[0-9]+$", "$1") + "." + call.name;
      case InvokeDynamicInsnNode site -> List.of(site.bsmArgs);
      default -> "";
    };
  }
}
