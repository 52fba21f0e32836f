package baton.compiler.meter;

import static org.objectweb.asm.Opcodes.INVOKESTATIC;

import baton.compiler.application.Application;
import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import baton.compiler.code.MethodFlow;
import baton.compiler.code.Slot;
import baton.compiler.code.Types;
import java.util.regex.Pattern;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Decides whether a method's look-ups in sets and maps need a check at run time. They do if the
 * collection may be the JDK's own, such as a {@code Set.of}, and the key may be an array or another
 * object that is equal only to itself. The JDK would not find a copy of such a key. See {@code
 * IdentitySearches}.
 */
final class JdkTables {
  private static final Pattern MAKES_ONE =
      Pattern.compile("java/util/Collections\\.singleton(Map)?");

  private JdkTables() {}

  static boolean mayBeSearched(Application application) {
    Hierarchy hierarchy = application.hierarchy();
    return !hierarchy.subtypes("java/util/Collection").isEmpty()
        || !hierarchy.subtypes("java/util/Map").isEmpty()
        || application.methods().stream().anyMatch(method -> needsWatching(method, application));
  }

  static boolean isLookup(MethodInsnNode call, Hierarchy hierarchy) {
    return call.getOpcode() != INVOKESTATIC
        && call.name.matches("get|getOrDefault|contains(Key|Value)?|remove")
        && (hierarchy.isSubtype(call.owner, "java/util/Set")
            || hierarchy.isSubtype(call.owner, "java/util/Map"));
  }

  /**
   * This goes by the type of the key, which the JVM checks, and not by that of the collection. An
   * earlier version of the application may have stored one of the JDK's collections in any field,
   * since a cast can defeat its type arguments.
   */
  private static boolean needsWatching(Method method, Application application) {
    MethodFlow flow = null;
    for (MethodInsnNode call : Instructions.calls(method.node())) {
      int keyDepth = Type.getArgumentCount(call.desc) - 1;
      if (MAKES_ONE.matcher(call.owner + "." + call.name).matches()) {
        return true;
      } else if (keyDepth >= 0 && isLookup(call, application.hierarchy())) {
        flow = flow == null ? new MethodFlow(method, application.hierarchy()) : flow;
        if (flow.before(call) != null && mayBeBare(flow.operand(call, keyDepth), application)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether the key may be, or hold, an object that is equal only to itself. The application's own
   * objects are not, since the compiler makes their {@code equals} recognise copies.
   */
  private static boolean mayBeBare(Slot key, Application application) {
    String name = key.type().getInternalName();
    boolean isOwnClass = application.contains(name) && !application.hierarchy().isInterface(name);
    return !key.isNull()
        && !isOwnClass
        && !Types.isPlainValue(key.type())
        && !Types.isAlwaysValue(key.type(), application.hierarchy());
  }
}
