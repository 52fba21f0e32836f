package baton.compiler.emit;

import baton.abi.values.Context;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import java.util.List;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.MethodInsnNode;

/** Fetches the context once for each method, however often the other passes asked for it. */
public final class HoistContext {
  private static final List<String> OWNERS =
      List.of(Type.getInternalName(Context.class), Code.EXECUTION);

  private HoistContext() {}

  public static void run(Application application) {
    for (Method method : application.methods()) {
      List<MethodInsnNode> fetches =
          Instructions.calls(method.node()).stream()
              .filter(call -> call.name.equals("current") && OWNERS.contains(call.owner))
              .toList();
      if (!fetches.isEmpty()) {
        int slot = Instructions.freeSlot(method.node());
        for (MethodInsnNode fetch : fetches) {
          Instructions.replace(method.node(), fetch, new Code().load(Code.OBJECT, slot));
        }
        Code entry = new Code().execution().store(Code.OBJECT, slot);
        method.node().instructions.insert(entry.instructions());
      }
    }
  }
}
