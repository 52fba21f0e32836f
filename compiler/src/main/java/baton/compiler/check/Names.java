package baton.compiler.check;

import org.objectweb.asm.Type;

/** Internal names as a developer writes them. */
final class Names {
  private Names() {}

  static String simple(String internalName) {
    String name = Type.getObjectType(internalName).getClassName();
    return name.substring(name.lastIndexOf('.') + 1).replace('$', '.');
  }

  static String qualified(String internalName) {
    return internalName.replace('/', '.').replace('$', '.');
  }
}
