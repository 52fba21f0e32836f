package baton.compiler.remote;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.check.reach.CallTarget;
import baton.compiler.code.Types;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Which of the application's methods each call may run, by the class hierarchy. */
public final class CallGraph {
  private final Application application;
  private final Hierarchy hierarchy;
  private final Map<CallTarget, List<Method>> targets = new HashMap<>();

  public CallGraph(Application application) {
    this.application = application;
    this.hierarchy = application.hierarchy();
  }

  public List<Method> targets(MethodInsnNode call) {
    return targets(CallTarget.of(call));
  }

  public List<Method> targets(CallTarget call) {
    return targets.computeIfAbsent(call, _ -> call.targets(hierarchy));
  }

  /** Whether the instruction may run JDK code that is given a way to call the application. */
  public boolean mayCallBack(AbstractInsnNode instruction) {
    if (instruction instanceof InvokeDynamicInsnNode dynamic) {
      return takesObjects(dynamic.desc);
    }
    if (!(instruction instanceof MethodInsnNode call)) {
      return false;
    }
    Method resolved = hierarchy.resolve(call);
    String declarer = resolved == null ? call.owner : resolved.owner().name;
    if (application.contains(declarer) || isInert(declarer) || call.owner.startsWith("[")) {
      return false;
    }
    boolean hasObjectReceiver =
        call.getOpcode() != INVOKESTATIC
            && !call.name.equals("<init>")
            && !Types.isScalar(Type.getObjectType(call.owner));
    return hasObjectReceiver || takesObjects(call.desc);
  }

  private static boolean isInert(String className) {
    return className.equals(Hierarchy.ENTITY)
        || className.equals("baton/IndexKeys")
        || className.startsWith("baton/abi/run/")
        || className.startsWith("baton/abi/journal/")
        || className.startsWith("baton/abi/values/")
        || className.startsWith("baton/abi/charges/")
        || className.equals("baton/abi/util/Identity")
        || className.equals("baton/abi/jdk/DistinctStreams");
  }

  private static boolean takesObjects(String descriptor) {
    return !Arrays.stream(Type.getArgumentTypes(descriptor)).allMatch(Types::isScalar);
  }
}
