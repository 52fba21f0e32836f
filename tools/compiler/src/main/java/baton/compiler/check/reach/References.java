package baton.compiler.check.reach;

import static org.objectweb.asm.Opcodes.ASM9;

import baton.compiler.application.Hierarchy;
import baton.compiler.application.Method;
import baton.compiler.code.Instructions;
import java.util.LinkedHashSet;
import java.util.Set;
import org.objectweb.asm.commons.MethodRemapper;
import org.objectweb.asm.commons.Remapper;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Collects the classes that descriptors, signatures and instructions name. */
public final class References extends Remapper {
  private final Set<String> names = new LinkedHashSet<>();

  public References() {
    super(ASM9);
  }

  /** A class that the method's declaration needs and that cannot be loaded, or null. */
  public static String missingFrom(Method method, Hierarchy hierarchy) {
    References references = new References();
    references.map(method.owner().name);
    references.mapMethodDesc(method.node().desc);
    return references.firstMissing(hierarchy);
  }

  public static String missingFrom(AbstractInsnNode instruction, Hierarchy hierarchy) {
    return instruction instanceof LabelNode
            || instruction instanceof InsnNode
            || instruction instanceof VarInsnNode
        ? null
        : new References().add(instruction).firstMissing(hierarchy);
  }

  public References add(AbstractInsnNode instruction) {
    if (instruction.getOpcode() >= 0 && Instructions.jumpTargets(instruction).isEmpty()) {
      instruction.accept(new MethodRemapper(new MethodNode(), this));
    }
    return this;
  }

  /** Takes a generic signature or a descriptor, of a class, a method or a field. It may be null. */
  public References add(String signature, boolean isOfField) {
    mapSignature(signature, isOfField);
    return this;
  }

  @Override
  public String map(String name) {
    names.add(name);
    return name;
  }

  public Set<String> names() {
    return names;
  }

  public String firstMissing(Hierarchy hierarchy) {
    return names.stream().filter(name -> !hierarchy.isLoadable(name)).findFirst().orElse(null);
  }
}
