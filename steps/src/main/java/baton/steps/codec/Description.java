package baton.steps.codec;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * How stored state names one of the application's kinds.
 *
 * @param baseTag the tag of the stand-in that the class extends, or 0
 */
record Description(Sort sort, String name, int baseTag, List<Member> members) {
  /** Stored as its ordinal, so only ever append. */
  enum Sort {
    STATE,
    REFERENCE,
    CONSTANT,
    OBJECT,
    FREE_RECORD,
    THROWABLE
  }

  /** The type is the first letter of the JVM's descriptor, with L for every reference. */
  record Member(char type, String name) {}

  Description(Sort sort, String name) {
    this(sort, name, 0, List.of());
  }

  byte[] toBytes() {
    ByteWriter out = new ByteWriter().writeByte(sort.ordinal()).writeString(name);
    if (baseTag != 0 || !members.isEmpty()) {
      out.writeUnsigned(baseTag);
    }
    members.forEach(member -> out.writeByte(member.type).writeString(member.name));
    return out.toByteArray();
  }

  static Description read(ByteReader in) {
    Sort sort = Sort.values()[in.readBelow(Sort.values().length)];
    String name = in.readString();
    int baseTag = in.hasMore() ? in.readBelow(Tags.FIRST_OWN) : 0;
    List<Member> members = new ArrayList<>();
    while (in.hasMore()) {
      members.add(new Member((char) in.readByte(), in.readString()));
    }
    return new Description(sort, name, baseTag, members);
  }
}
