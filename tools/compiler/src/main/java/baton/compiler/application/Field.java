package baton.compiler.application;

import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/** A field and the class that declares it. Two are equal if they are the same node. */
public record Field(ClassNode owner, FieldNode node) {
  public boolean is(int accessFlags) {
    return (node.access & accessFlags) != 0;
  }

  @Override
  public String toString() {
    return owner.name.substring(owner.name.lastIndexOf('/') + 1).replace('$', '.')
        + "."
        + node.name;
  }
}
