package baton.compiler.check.reach;

import baton.compiler.application.Method;
import org.objectweb.asm.tree.AbstractInsnNode;

/** An instruction in a method, or the method's declaration if the instruction is null. */
public record CodeLocation(Method method, AbstractInsnNode instruction) {}
