package baton.engine.cluster.format;

import baton.steps.bytes.MalformedBytes;
import baton.steps.bytes.Tag;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.Map;

/** A sealed interface as a message with one field, whose number tells which record it holds. */
final class OneOfCodec implements ValueCodec {
  private record Member(int number, int since, ValueCodec codec) {}

  private final Class<?> family;
  private final Map<Class<?>, Member> byClass = new IdentityHashMap<>();
  private final Int2ObjectMap<Member> byNumber = new Int2ObjectOpenHashMap<>();

  OneOfCodec(Class<?> family) {
    this.family = family;
    addMembersOf(family);
  }

  private void addMembersOf(Class<?> sealed) {
    for (Class<?> type : sealed.getPermittedSubclasses()) {
      if (type.isSealed()) {
        addMembersOf(type);
      } else if (!byClass.containsKey(type)) {
        Tag tag = type.getAnnotation(Tag.class);
        if (tag == null || tag.value() < 1 || byNumber.containsKey(tag.value())) {
          throw new IllegalArgumentException(
              type.getName() + " needs a tag of its own in " + family.getName() + ", from one up");
        }
        Member member = new Member(tag.value(), tag.since(), new MessageCodec(type));
        byClass.put(type, member);
        byNumber.put(tag.value(), member);
      }
    }
  }

  int numberOf(Class<?> member) {
    return byClass.get(member).number;
  }

  @Override
  public WireValue encode(Object value) {
    Member member = byClass.get(value.getClass());
    return new WireValue.Nested().add(member.number, member.since, member.codec.encode(value));
  }

  @Override
  public Object decode(CodedInputStream in) throws IOException {
    int tag = in.readTag();
    Member member = byNumber.get(WireFormat.getTagFieldNumber(tag));
    Object value = member == null ? absent() : member.codec.readField(in, tag);
    if (!in.isAtEnd()) {
      throw new MalformedBytes("bytes follow a " + family.getSimpleName());
    }
    return value;
  }

  @Override
  public Object absent() {
    throw new MalformedBytes("an unknown kind of " + family.getSimpleName());
  }
}
