package baton.compiler.route;

import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GOTO;
import static org.objectweb.asm.Opcodes.IRETURN;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Types;
import baton.compiler.liveness.LiveValue;
import baton.compiler.liveness.Liveness;
import baton.compiler.remote.RemoteCalls;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Chooses the route of each split. */
public final class Router {
  /**
   * Objects of these types are mutable, or are compared by identity, so a frame that holds one can
   * never travel.
   */
  private static final List<String> NEVER_VALUES =
      List.of(
          "java/util/Iterator",
          "java/util/AbstractCollection",
          "java/util/AbstractMap",
          "java/util/BitSet",
          "java/util/stream/BaseStream",
          "java/lang/Appendable");

  private final Hierarchy hierarchy;
  private final Reentry reentry;

  public Router(Application application, RemoteCalls remote) {
    hierarchy = application.hierarchy();
    reentry = new Reentry(application, remote);
  }

  /** The entity classes that the rest of the method may call, for {@link #route}. */
  public Liveness laterCalls(MethodFlow flow) {
    return Liveness.ofMasks(flow, reentry::maskOf);
  }

  public Route route(
      Method method, MethodInsnNode call, List<LiveValue> live, Liveness laterCalls) {
    boolean isInEntity = hierarchy.isEntity(method.owner().name) && !method.isStatic();
    for (LiveValue value : live) {
      if (isInEntity && value.slot().isThis()) {
        return new Route.Parks("it needs the entity's state again");
      } else if (value.isSaved() && isNeverValue(value.slot().type())) {
        return new Route.Parks(value.name() + " is mutable");
      }
    }
    long[] words = laterCalls.after(call).toLongArray();
    long mask = words.length == 0 ? 0 : words[0];
    long ownMask = isInEntity ? reentry.maskOf(method.owner()) : 0;
    return ownMask != 0 && (mask & ownMask) == ownMask
        ? new Route.Parks("a later call may be to the same entity")
        : new Route.Travels(mask);
  }

  private boolean isNeverValue(Type type) {
    return type.getSort() == Type.ARRAY
        || (type.getSort() == Type.OBJECT
            && NEVER_VALUES.stream().anyMatch(t -> hierarchy.isSubtype(type.getInternalName(), t)));
  }

  /** Whether the method does nothing after this call but pass on its result or exception. */
  public static boolean isTailCall(Method method, MethodInsnNode call, MethodFlow flow) {
    Type given = Type.getReturnType(call.desc);
    Type returned = Type.getReturnType(method.node().desc);
    boolean fits =
        given.equals(returned) || (Types.isReference(given) && Types.isReference(returned));
    if (!fits || !flow.handlers(flow.indexOf(call)).isEmpty()) {
      return false;
    }
    AbstractInsnNode next = call.getNext();
    // The result of a look-up always has the class that was asked for.
    if (RemoteCalls.isLookup(call) && next.getOpcode() == CHECKCAST) {
      next = next.getNext();
    }
    for (int steps = 0; steps < flow.instructions().size(); steps++) {
      if (next.getOpcode() == GOTO) {
        next = ((JumpInsnNode) next).label;
      } else if (next.getOpcode() < 0) {
        next = next.getNext();
      } else {
        return next.getOpcode() == returned.getOpcode(IRETURN);
      }
    }
    return false;
  }
}
