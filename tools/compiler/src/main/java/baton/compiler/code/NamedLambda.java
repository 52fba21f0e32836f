package baton.compiler.code;

import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** Makes a lambda whose class has been given its name already. Equal names mean equal code. */
public final class NamedLambda extends InvokeDynamicInsnNode {
  public final String className;

  public NamedLambda(InvokeDynamicInsnNode site, String className) {
    super(site.name, site.desc, site.bsm, site.bsmArgs);
    this.className = className;
  }

  /** The name of the method that a lambda in that one counts as written in. */
  public static String enclosingName(String methodName) {
    if (methodName.startsWith("<")) {
      return methodName.equals("<init>") ? "new" : "static";
    }
    return methodName.startsWith("lambda$") ? methodName.split("\\$")[1] : methodName;
  }

  /** The names of the classes of that method's lambdas begin with this. */
  public static String prefixIn(String host, String methodName) {
    return host + "$$Lambda$" + enclosingName(methodName) + "$";
  }
}
