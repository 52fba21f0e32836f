package baton.steps.codec;

import baton.Entity;
import baton.steps.EntityType;

/** References to the entities of one class, which are written as their keys. */
final class ReferenceKind extends Kind {
  private final EntityType type;

  ReferenceKind(EntityType type) {
    super(false, false);
    this.type = type;
  }

  @Override
  void writeHead(ValueWriter out, Object value) {
    out.writeReference((Entity) value);
  }

  @Override
  Object readHead(ValueReader in) {
    return in.context.shell(type, in.readString());
  }

  String typeName() {
    return type.name();
  }
}
