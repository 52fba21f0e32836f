package baton.abi.codec;

import baton.Entity;
import baton.abi.EntityType;

/** References to the entities of one class, which are written as their keys. */
final class ReferenceCodec extends TypeCodec {
  private final EntityType type;

  ReferenceCodec(EntityType type) {
    super(false, false);
    this.type = type;
  }

  @Override
  void writeHead(ValueWriter out, Object value) {
    out.writeReference((Entity) value);
  }

  @Override
  Object readHead(ValueReader in) {
    return in.stubs.stub(type, in.readString());
  }

  String typeName() {
    return type.name();
  }
}
