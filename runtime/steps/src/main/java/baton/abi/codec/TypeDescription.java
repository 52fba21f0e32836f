package baton.abi.codec;

import baton.steps.bytes.ByteReader;
import baton.steps.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Describes one of the application's classes or constants by its name and fields, as the {@link
 * TypeDictionary} lists it.
 *
 * @param baseTag the tag of the stand-in that the class extends, or 0
 */
record TypeDescription(Sort sort, String name, int baseTag, List<Member> members) {
  /** Stored as its ordinal, so only ever append. */
  enum Sort {
    STATE,
    REFERENCE,
    CONSTANT,
    OBJECT,
    FREE_RECORD,
    THROWABLE,
    /** The class itself, as an array or an {@code EnumMap} names it. */
    CLASS,
    /** The hash code of a class. Nothing is written under it, but it counts as stored. */
    HASH_CODE,
    /** What was a {@link #FREE_RECORD}, until a deploy said that each copy is a separate object. */
    SEPARATE_RECORD,
    /**
     * A class that counts as having begun as a value record, whatever its layouts before this entry
     * say. Nothing is written under it.
     */
    VALUE_RECORD_MARK,
    /**
     * A sweep of the state. Nothing is written under it, and it counts as stored once it has ended.
     */
    SWEEP;

    boolean isStoredAsCopies() {
      return this == FREE_RECORD || this == SEPARATE_RECORD;
    }
  }

  /** The type is the first letter of the JVM's descriptor, with L for every reference. */
  record Member(char type, String name) {}

  TypeDescription(Sort sort, String name) {
    this(sort, name, 0, List.of());
  }

  TypeDescription as(Sort otherSort, String otherName) {
    return new TypeDescription(otherSort, otherName, baseTag, members);
  }

  String memberTypes() {
    StringBuilder types = new StringBuilder();
    members.forEach(member -> types.append(member.type));
    return types.toString();
  }

  void write(ByteWriter out) {
    out.writeByte(sort.ordinal()).writeString(name).writeUnsigned(baseTag);
    out.writeUnsigned(members.size());
    members.forEach(member -> out.writeByte(member.type).writeString(member.name));
  }

  static TypeDescription read(ByteReader in) {
    Sort sort = Sort.values()[in.readBelow(Sort.values().length)];
    String name = in.readString();
    int baseTag = in.readBelow(Tags.FIRST_OWN);
    List<Member> members = new ArrayList<>();
    for (long left = in.readUnsigned(); left > 0; left--) {
      members.add(new Member((char) in.readByte(), in.readString()));
    }
    return new TypeDescription(sort, name, baseTag, members);
  }
}
