package baton.compiler.fuse;

import static org.objectweb.asm.Opcodes.ATHROW;
import static org.objectweb.asm.Opcodes.DUP;
import static org.objectweb.asm.Opcodes.POP;

import baton.Entity;
import baton.abi.run.Entities;
import baton.compiler.application.Application;
import baton.compiler.application.Method;
import baton.compiler.code.Code;
import baton.compiler.code.Instructions;
import baton.compiler.fuse.FusionFinder.Fusion;
import java.util.List;
import java.util.Objects;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Saves the hop of an {@code Entity.get} whose result is called at once, by leaving the check for
 * existence to that call. This is safe if the call throws the same {@code NotFound} into the same
 * handlers, and nothing observable happens in between. If computing the call's arguments throws,
 * the look-up is made after all, since in plain Java its exception would have come first.
 */
public final class FuseLookups {

  private FuseLookups() {}

  public static void run(Application application) {
    SideEffects effects = new SideEffects(application);
    LookupHelpers helpers = new LookupHelpers(application);
    // A helper that ends in a look-up is left unchanged, since a later caller may still need a copy
    // of the original.
    for (Method method :
        application.methods().stream().filter(m -> !helpers.contains(m)).toList()) {
      List<MethodInsnNode> lookups =
          Instructions.calls(method.node()).stream()
              .filter(call -> LookupHelpers.isGet(call) || helpers.isCalledBy(call))
              .toList();
      if (!lookups.isEmpty()) {
        FusionFinder finder = new FusionFinder(application, effects, method);
        List<Fusion> fusions =
            lookups.stream().map(finder::fusionOf).filter(Objects::nonNull).toList();
        int freeSlot = Instructions.freeSlot(method.node());
        fusions.forEach(fusion -> fuse(fusion, method.node(), freeSlot, helpers));
      }
    }
  }

  private static void fuse(
      Fusion fusion, MethodNode method, int referenceSlot, LookupHelpers helpers) {
    if (fusion.argumentsMayThrow()) {
      lookUpOnThrowing(fusion, method, referenceSlot);
    }
    if (LookupHelpers.isGet(fusion.lookup())) {
      Instructions.replace(method, fusion.lookup(), new Code().call(Entities.class, "unchecked"));
    } else {
      helpers.uncheck(fusion.lookup());
    }
  }

  private static void lookUpOnThrowing(Fusion fusion, MethodNode method, int referenceSlot) {
    LabelNode start = new LabelNode();
    LabelNode end = new LabelNode();
    LabelNode handler = new LabelNode();
    LabelNode handlerEnd = new LabelNode();
    Code keep = new Code().op(DUP).store(Code.OBJECT, referenceSlot).add(start);
    method.instructions.insert(LookupHelpers.endOf(fusion.lookup()), keep.instructions());
    method.instructions.insertBefore(fusion.call(), end);
    method.tryCatchBlocks.addFirst(
        new TryCatchBlockNode(start, end, handler, "java/lang/RuntimeException"));
    for (TryCatchBlockNode outer : fusion.guards()) {
      method.tryCatchBlocks.add(
          new TryCatchBlockNode(handler, handlerEnd, outer.handler, outer.type));
    }
    Code lookUp = new Code().add(handler).line(Instructions.lineOf(fusion.lookup()));
    lookUp.load(Code.OBJECT, referenceSlot).call(Object.class, "getClass");
    lookUp.load(Code.OBJECT, referenceSlot).call(Entity.class, "key");
    lookUp.call(Entities.class, "get").op(POP, ATHROW).add(handlerEnd);
    method.instructions.add(lookUp.instructions());
  }
}
