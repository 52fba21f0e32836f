package baton.abi.codec;

import baton.steps.bytes.ByteWriter;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;

/**
 * Writes down all that a static field holds, so that a change anywhere beneath it shows. It works
 * while classes are being initialised, and so reads the application's own objects by reflection.
 */
public final class StaticsDigest implements ObjectVisitor {
  private final ValueWriter writer = new ValueWriter(new CodecTable());
  private final Map<Class<?>, List<Field>> fieldsByClass = new IdentityHashMap<>();
  private final ArrayDeque<Object> waiting = new ArrayDeque<>();
  private final ToIntFunction<Object> identifier;
  private Set<Object> met;
  private ByteWriter bytes;

  private StaticsDigest(ToIntFunction<Object> identifier) {
    this.identifier = identifier;
  }

  /** It tells an object from an equal one that has taken its place. */
  public static StaticsDigest withinOneLoad() {
    return new StaticsDigest(System::identityHashCode);
  }

  /** It knows objects only by their classes and contents. */
  public static StaticsDigest acrossLoads() {
    return new StaticsDigest(value -> CodecTable.nameForPeople(value.getClass()).hashCode());
  }

  /** Equal to an earlier one if the field holds the same objects, and none of them has changed. */
  public ByteBuffer of(Field field) {
    bytes = new ByteWriter();
    met = Collections.newSetFromMap(new IdentityHashMap<>());
    waiting.clear();
    Object value = StoredClasses.read(field, null);
    writer.begin(bytes, this, Long.MAX_VALUE).writeValue(value);
    if (field.isEnumConstant() && value != null) {
      waiting.add(value); // The writer knows it only by its name.
    }
    for (Object own = waiting.poll(); own != null; own = waiting.poll()) {
      writeOwn(own);
    }
    return ByteBuffer.wrap(bytes.toByteArray());
  }

  private void writeOwn(Object own) {
    if (own instanceof Encodable coded) {
      coded.writeContents(writer);
    }
    for (Field member :
        fieldsByClass.computeIfAbsent(
            own.getClass(), type -> List.copyOf(StoredClasses.fieldsOf(type).values()))) {
      // Filling a cache changes nothing that can be seen.
      writer.writeValue(
          member.isSynthetic() && !member.getName().contains("$")
              ? null
              : StoredClasses.read(member, own));
    }
  }

  @Override
  public boolean meet(Object value, Object holder) {
    bytes.writeInt(identifier.applyAsInt(value));
    return met.add(value);
  }

  @Override
  public boolean tolerate(Object value) {
    if (meet(value, null) && StoredClasses.isOwn(value.getClass())) {
      waiting.add(value);
    }
    return true;
  }
}
