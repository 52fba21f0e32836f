package baton.steps.calls;

import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;

/** A parameter of a workflow, or a field of a record or plain class. */
public final class Member {
  private final String name;
  private final Shape shape;

  /** Null for a parameter. */
  final Field field;

  /** Its place in canonical bytes: by position for parameters, and by name for fields. */
  final int rank;

  /** What comes before its value in a result: a comma unless it is first, the name, and a colon. */
  final JsonWriter.Fragment label;

  /** The name as it stands in a call's bytes, with its tag. */
  final byte[] encodedName;

  Member(String name, Shape shape, Field field, int rank, boolean isFirst) {
    this.name = name;
    this.shape = shape;
    this.field = field;
    this.rank = rank;
    label =
        new JsonWriter.Fragment(
            new JsonWriter().ascii(isFirst ? "" : ",").string(name).mark(':').toByteArray());
    encodedName = new ByteWriter(32).writeByte(CallBytes.STRING).writeString(name).toByteArray();
  }

  public String name() {
    return name;
  }

  public Shape shape() {
    return shape;
  }

  /** A call may leave out such a parameter, which then is empty. */
  public boolean isOptional() {
    return shape.form == JsonKind.OPTIONAL;
  }

  Object valueIn(Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new AssertionError("fields are made accessible when they are found", e);
    }
  }

  static int indexOf(String name, Member[] members) {
    for (int i = 0; i < members.length; i++) {
      if (members[i].name.equals(name)) {
        return i;
      }
    }
    return -1;
  }
}
