package baton.compiler.state;

import static org.objectweb.asm.Opcodes.NEW;

import baton.compiler.application.Application;
import baton.compiler.application.Field;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * The instance fields that some instructions may use, themselves or through what they call. It goes
 * by the class hierarchy, so it errs towards more.
 */
final class CodeReach {
  /** Nearly any code may lead to these, so they are left to {@link HandedCallbacks}. */
  private static final Set<String> OF_OBJECT =
      Set.of("equals(Ljava/lang/Object;)Z", "hashCode()I", "toString()Ljava/lang/String;");

  final Set<Field> read = new HashSet<>();
  final Map<Field, Set<AbstractInsnNode>> writes = new HashMap<>();

  /** The calls that make a lambda only for a field. It cannot run until that field is read. */
  private final Map<Field, List<MethodInsnNode>> storedLambdas = new HashMap<>();

  private final Hierarchy hierarchy;
  private final Set<Object> seen = new HashSet<>();
  private final Deque<AbstractInsnNode> open;

  CodeReach(Application application, Collection<AbstractInsnNode> start) {
    hierarchy = application.hierarchy();
    open = new ArrayDeque<>(start);
    while (open.poll() instanceof AbstractInsnNode instruction) {
      if (instruction instanceof MethodInsnNode call
          && call.owner.contains("$$Lambda$")
          && call.getNext() instanceof FieldInsnNode store
          && store.getOpcode() == Opcodes.PUTFIELD
          && !read.contains(hierarchy.resolve(store))) {
        storedLambdas.computeIfAbsent(hierarchy.resolve(store), _ -> new ArrayList<>()).add(call);
      } else if (instruction instanceof MethodInsnNode call) {
        if (seen.add(List.of(call.getOpcode(), call.owner, call.name, call.desc))) {
          hierarchy.targets(call).forEach(this::follow);
        }
      } else if (CallTarget.of(instruction) instanceof CallTarget body) {
        open.add(new MethodInsnNode(body.opcode(), body.owner(), body.name(), body.descriptor()));
      } else if (instruction instanceof FieldInsnNode access) {
        note(access);
      } else if (instruction.getOpcode() == NEW
          && application.find(((TypeInsnNode) instruction).desc) instanceof ClassNode made
          && seen.add(made)) {
        // The JDK may call these, as forEach does a lambda's.
        made.methods.stream()
            .map(node -> new Method(made, node))
            .filter(hierarchy::isCallback)
            .forEach(this::follow);
      }
    }
  }

  static CodeReach of(Application application, Stream<Method> methods) {
    return new CodeReach(
        application,
        methods.flatMap(each -> Stream.of(each.node().instructions.toArray())).toList());
  }

  static boolean isOfObject(Method method) {
    return OF_OBJECT.contains(method.node().name + method.node().desc);
  }

  boolean uses(Field field) {
    return read.contains(field) || writes.containsKey(field);
  }

  /** The methods that it has gone into. */
  Stream<Method> methods() {
    return seen.stream().filter(Method.class::isInstance).map(Method.class::cast);
  }

  private void follow(Method method) {
    if (!isOfObject(method) && seen.add(method)) {
      method.node().instructions.forEach(open::add);
    }
  }

  private void note(FieldInsnNode access) {
    if (access.getOpcode() == Opcodes.GETFIELD) {
      if (read.add(hierarchy.resolve(access))) {
        open.addAll(storedLambdas.getOrDefault(hierarchy.resolve(access), List.of()));
      }
    } else if (access.getOpcode() == Opcodes.PUTFIELD) {
      writes.computeIfAbsent(hierarchy.resolve(access), _ -> new HashSet<>()).add(access);
    }
  }
}
